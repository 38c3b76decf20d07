# Newer files were deleted before `catalog resume`, after a backup of version 4 was restored

**Scripts.** `upgrade-restore-frees-newer-files-before-resume`

**Found by.** A model that tested backups and history.

**How it showed.** After `upgrade --finalize` and the next backup, a newer backup could no longer be restored.

**Cause.** Version 4 suspended deletion for a backup and for a restore alike, and the migration took every suspension for a backup's.

**Fix.** A restore records `restoredUpTo`, and the migration leaves such a suspension alone.

**Cost.** A new field in snapshots.

**Test.** `ClusterVersionTest.filesThatARestoreHasForgottenStayUntilItIsResumed`.
