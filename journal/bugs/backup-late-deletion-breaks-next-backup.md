# A late deletion of `--keep` struck the next backup's files

**Scripts.** `backup-late-deletion-breaks-next-backup`

**Found by.** A model that tested backups and history.

**How it showed.** The store held a DELETE while the table was undropped and backed up again. Both commands succeeded, and the restore failed.

**Cause.** A backup took over every file that it listed, also one that no backup named and that was about to be deleted.

**Fix.** Such a file is sent under a new name, as `BackupFileListing` explains.

**Cost.** Files that are sent after the first backup have a suffix, which earlier releases do not find. A file that comes back by UNDROP or RESTORE is sent again.

**Test.** `BackupFolderSharingTest.neitherAWrongClockNorALateDeletionHarmsTheNextBackup`.
