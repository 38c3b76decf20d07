# A COPY to a folder ran again if its files were taken or replaced just as they had appeared

**Scripts.** None. It was caused by running a job again whose first publishing [ends undone](external-pending-file-taken.md), which was an error before.

**Found by.** [A review of the fixes of publishing](external-last-review.md).

**How it showed.** All files had appeared, and a consumer that does not wait for `_SUCCESS` took one. The others were deleted, and the job ran again and was confirmed, so those rows were delivered twice.
If a COPY of another cluster finished the folder and then replaced it, the first ran again and replaced that newer output.

**Cause.** The coordinator decided by a listing whether its files had appeared, although the store had just accepted each of them.

**Fix.** One that has seen all its files appear finishes, and undoes nothing. After a takeover only the listing can tell, so a consumer must still wait for `_SUCCESS`.

**Test.** `FolderPublicationTest.aCopyIsNotUndoneBecauseItsFilesWereTakenOrReplaced`, in a file system and in a real S3 server.
