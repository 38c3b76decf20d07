# A COPY was confirmed because somebody had touched the file that it was to replace

**Scripts.** `external-taken-file-published-again`, which is open.

**How it showed.** Its coordinator was paused before publishing, the old file's time was changed, and the next owner confirmed the job with the old rows in place.

**Cause.** Any change of the file's version was taken to mean that the job had published.

**Fix.** In a file system, a pending file that is still there shows that it has not.

**Test.** `CopyToLocationTest.anOlderFileThatSomebodyTouchedIsNotTakenForTheJobsOwn`

**What remains.** In S3, and once the pending file has been discarded, the version still decides. Another writer's file then counts as having replaced ours, and a new file that a consumer has taken
away is published again, as the script shows. That needs the discarding recorded in the catalog, which has not been tried.
