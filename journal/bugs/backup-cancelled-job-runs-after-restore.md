# A cancelled job ran again after a catalog restore

**Scripts.** `backup-cancelled-job-runs-after-restore`

**Found by.** A model that tested backups and history.

**How it showed.** A job that ran during the backup, and was then cancelled, replaced its table after the restore.

**Cause.** The restore ended only the unfinished jobs that write outside the cluster.

**Fix.** It ends all of them.

**Cost.** Jobs that ran during a catalog backup are no longer taken over after its restore.

**Test.** `BackupAndRestoreTest.aJobThatRanDuringTheBackupEndsWithTheRestore`.
