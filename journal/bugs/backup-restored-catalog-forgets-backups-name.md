# A named catalog backup lost its name when it was restored

**Scripts.** `backup-restored-catalog-forgets-backups-name`

**Found by.** A model that tested backups and history.

**How it showed.** The next plain backup freed its files, so a second restore gave tables without rows.

**Cause.** The image was taken when the state was pinned, and the name came in a later command.

**Fix.** `PinNamedBackup` does both. The earlier backup of that name stays pinned until the new one is saved. So a plain backup can no longer free a named one that is still being written, either.

**Cost.** A new command in the log. A named backup that fails keeps its files until the next of that name, or its release.

**Test.** `CatalogServerTest.aNamedBackupHasItsNameInItsOwnImage`, and `BackupAndRestoreTest`.
