# A leader that died as a backup began left a pin for good

**Scripts.** `backup-fallen-leader-leaves-nameless-pin`

**Found by.** A model that tested backups and history.

**How it showed.** `system.backups` kept a row without a name, which no later backup to the URL freed.

**Cause.** Pinning and naming were two commands.

**Fix.** They are one, `PinNamedBackup`.

**Test.** `BackupAndRestoreTest.aCopyHasItsNameFromItsFirstCommand`, and `CatalogServerTest.aNamedBackupHasItsNameInItsOwnImage`.
