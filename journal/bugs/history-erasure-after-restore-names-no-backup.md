# After a restore, an erasure named no backup folder

**Scripts.** `history-erasure-after-restore-names-no-backup`

**Found by.** A model that tested backups and history.

**How it showed.** `system.unerased_copies` was empty after either kind of restore, although the folder had the erased row.

**Cause.** A cluster restore recorded nothing of its folder, and a catalog restore kept only its own pin.

**Fix.** `FinishRestore` records the URL, and a catalog restore keeps the records of copies elsewhere.

**Test.** `BackupAndRestoreTest`.
