# A COPY was confirmed because somebody had touched the file that it was to replace

**Scripts.** `external-taken-file-published-again`

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** Its coordinator was paused before publishing, the old file's time was changed, and the next owner confirmed the job with the old rows in place.

**Cause.** Any change of the file's version was taken to mean that the job had published.

**Fix.** In a file system, a pending file that is still there shows that it has not.

**Test.** `CopyToLocationTest.anOlderFileThatSomebodyTouchedIsNotTakenForTheJobsOwn`

S3, and a file that a consumer has taken away, were [fixed later](external-taken-file-published-again.md).
