# A passing failure of S3 could end a published COPY with "its output may exist"

**Scripts.** None.

**Found by.** [A review of the fixes of publishing](external-last-review.md), by reading.

**How it showed.** In a test of the store: a [marked witness](external-taken-file-in-doubt.md) counted as unmarked while the server was down. A job whose file had been taken would then end in doubt.

**Cause.** Every failure to list the witness's parts was taken for a store that does not list them.

**Fix.** No answer, throttling and a server's error other than 501 now make the job try again.

**Test.** `FilePublicationTest.aStoreThatIsDownDoesNotShowThatAWitnessHasNoMark`.

**Cost.** Such a job waits for its store, as it does at every other request.
