# A private view read another column after another session's renames

**Scripts.** `outcome-view-reads-other-column`

**Found by.** The review before the fixes began.

**How it showed.** A temporary view, or one in an open transaction, gave the value of the column that had taken its column's name.

**Cause.** Renames were carried only into the views that the renaming session could see.

**Fix.** `PrivateViewUpdater` carries every published rename into the other sessions' views, also at a COMMIT. A view whose column was dropped cannot
be read, and its COMMIT fails with 40001.

**Test.** `ViewRacesTest.privateViewsFollowTheRenamesOfOthers` and `aViewIsNotPublishedAfterItsColumnWasDropped`.

**Cost.** It holds from cluster version 5.
