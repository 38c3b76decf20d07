# A COPY to a single file was confirmed although somebody had deleted its pending file

**Scripts.** `external-pending-file-taken`, which is open for what is left. It was caused by [the witness](external-taken-file-published-again.md).

**How it showed.** The pending file was deleted just before it was published, and the empty witness was not. The COPY succeeded, and the URL had the old file or none.

**Cause.** A witness without its file was taken to mean that the file had appeared. But the witness is younger, so whatever clears away old pending files may spare it.

**Fix.** The first owner fails the job if its first request finds the file gone. A later owner runs the job again if the file that it was to replace is still there.

**Test.** `CopyToLocationTest.aFileWhosePendingFileWasDeletedIsNotConfirmed` and `norIsItAfterATakeoverWhileTheOldFileIsInPlace`. For S3, `external-lost-answer-fails-write`.

**Cost.** In S3, a job that is taken over may write a file again that has the same bytes as the one before it.

**Why no fix is possible** after a takeover, if no file was at the URL: the store is exactly as if the file had appeared and been taken away. A witness that is older than the file would narrow that further, by excluding
clearings by age, but not close it. That has not been built.
