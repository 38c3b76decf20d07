# The backup from before an upgrade kept no files

**Scripts.** None. It was shown on a cluster of 9b87dbd5 that was backed up, upgraded, finalized and restored.

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** A table that had been changed after the backup had no readable file after the restore (58P01). That backup is the only way back from a finalized upgrade.

**Cause.** [Pins](replica-restore-after-compaction.md) need cluster version 5, so the backup that docs/upgrades.md asks for had none.

**Fix.** Before version 5, `stowage catalog backup` first suspends the collection of garbage. That is an old command, so members of either release obey it, also after a rollback.
Finalizing turns the suspension into a bound: only the files that exist by then stay, until the next backup, a release or `resume`.

**Test.** `CatalogServerTest.theFilesOfABackupFromBeforeAnUpgradeStayUntilTheFirstBackupAfterIt`.

**Cost.** From such a backup until the upgrade is finalized or `resume` is run, no file is deleted, and a damaged copy cannot be replaced on its own worker. The command says so.
Version 4 has no field that could say which files to keep, or tell this suspension from a restore's. So a restored catalog that is finalized before it was resumed keeps its unknown files only
until its next backup. Format: `kept_up_to` in a snapshot, in version 5.

**What only the old release does.** Its own `catalog backup` tells the catalog nothing, so no later node can know of that backup. The steps now name the new release's command, which works on old members.
