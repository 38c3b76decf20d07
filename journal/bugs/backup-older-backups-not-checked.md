# Damage to a file that only older backups need was not noticed

**Found by.** A model that tested backups and history, from the code.

**How it showed.** It would have shown at a restore. `--keep` counted such a backup, and so could delete a whole one for it.

**Cause.** A backup read only its own files.

**Fix.** `OlderBackupCheck` reads the others too, and has workers mend those that they still hold. It names each backup that cannot be restored, and `--keep` does not count that. The exit code stays 0, since the new backup is whole. Backups of another cluster are not read.

**Cost.** Each backup reads all the backups that are kept. Without `--keep`, that grows with every one.

**Test.** `DamagedBackupFolderTest.aFileThatOnlyAnOlderBackupNeedsIsMendedOrElseThatBackupDoesNotCount`.
