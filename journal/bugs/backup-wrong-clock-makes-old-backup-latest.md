# A wrong clock made an old backup the latest

**Scripts.** `backup-wrong-clock-makes-old-backup-latest`

**Found by.** A model that tested backups and history.

**How it showed.** After one backup from a machine that was a day ahead, `restore` gave that one, and `--keep` deleted later ones.

**Cause.** Backups were named and ordered by the command's clock.

**Fix.** `BackupNames` takes a name after the latest in the folder.

**Test.** `BackupFolderSharingTest.neitherAWrongClockNorALateDeletionHarmsTheNextBackup`.
