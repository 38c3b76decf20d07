# A restore that had failed stopped all deletion

**Scripts.** `backup-failed-restore-stops-all-deletion`

**Found by.** A model that tested backups and history.

**How it showed.** The cluster worked, but COMPACT erased nothing and purged tables filled the disks.

**Cause.** A restore suspended all collection until it finished.

**Fix.** It keeps only the files whose numbers are the backup's. The cluster's own numbers are far beyond those.

**Test.** `BackupAndRestoreTest.aRestoreThatBrokeOffKeepsOnlyTheBackupsFiles`.
