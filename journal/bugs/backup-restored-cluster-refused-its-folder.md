# A restored cluster was refused its folder

**Scripts.** `backup-restored-cluster-refused-its-folder`

**Found by.** A model that tested the fixes to backups.

**How it showed.** Once the folder's damaged latest backup had been deleted, every backup failed.

**Cause.** The new check of a folder's owner wanted to meet the very backup that had been the latest at the restore.

**Fix.** At a URL that the cluster knows, any earlier backup will do.

**Test.** `BackupFolderSharingTest.aFolderOfVersionSixIsContinuedOnlyByAClusterThatHasRestoredIt`.
