# A COPY to a single file was confirmed although its folder could not be synced

**Scripts.** `external-unsynced-file-confirmed`

**Found by.** [A review of the fixes of publishing](external-last-review.md), by reading.

**How it showed.** Every sync of the folder failed, and the COPY succeeded. A power cut could then have taken its file away.

**Cause.** Settling took any failure of publishing, once the pending file was gone, for the sign that somebody had published it. The failure may be that of the sync after the move.

**Fix.** Settling syncs the folder before it decides, and the job stays unfinished while that fails. The folder is also synced before the job starts, so one that can never be synced gives a definite error.

**Test.** `FilePublicationTest.aFileIsNotConfirmedWhileItsFolderCannotBeSynced`, and the script for the refusal.

**Cost.** One more sync for each single file in a file system. A folder that the nodes may write but not read cannot be synced, and so is refused.
