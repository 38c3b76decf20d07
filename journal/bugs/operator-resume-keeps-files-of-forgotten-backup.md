# The files of a backup that a restore had forgotten stayed on the workers

**Scripts.** `operator-resume-keeps-files-of-forgotten-backup`

**Found by.** A model that tested the operator's commands.

**How it showed.** A purged table's files outlasted `catalog resume`.

**Cause.** The restored image dropped the pins, but not the versions that they had kept.

**Fix.** `CatalogState.settleAfterRestore` forgets those versions.

**Test.** `BackupAndRestoreTest.theFilesOfABackupThatARestoreForgetsGoOnceItIsResumed`.
