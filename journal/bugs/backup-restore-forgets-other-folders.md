# A restored cluster forgot its source's other folders

**Scripts.** `backup-restore-forgets-other-folders`

**Found by.** A model that tested the fixes to backups.

**How it showed.** An erasure named the daily folder, which had been restored, and not the weekly one.

**Cause.** The restore recorded only its own URL.

**Fix.** It takes over the image's records of copies elsewhere.

**Test.** `BackupAndRestoreTest.aRestoreThatBrokeOffGoesOnWithAnyBackupOfThatCluster`.
