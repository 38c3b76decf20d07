# Restoring a backup lost tables that the system had compacted

**Scripts.** `replica-restore-after-compaction`

**Found by.** The review before the fixes began.

**How it showed.** After a restore, a table that no client had touched since the backup had no readable file, and another had lost its deletion
vector.

**Cause.** A backup pinned nothing, so its files were deleted as soon as anything replaced them.

**Fix.** The member that serves a backup first commits `PinBackup`, which pins the current version of every table, and takes its image as it applies
that command. Once the file has been saved, `ReleaseBackups` unpins the earlier ones. `stowage catalog release` unpins all. The versions are pinned as
a job's are, so their files survive drains and lost workers. A file that only old versions have is not pulled towards a home, since a renamed table
may want it elsewhere.

**Test.** `CatalogServerTest.theFilesOfABackupStayUntilTheNextHasBeenSavedOrTheyAreReleased`, and
`ReplicaTrackerTest.theFilesOfABackupOutlastBackupsThatFailAndLeaveADrainedWorker`.

**Cost.** Disk for everything that has been replaced since the latest backup, and the catalog's memory for those files. A backup takes two entries of
the log. Cluster version 5 adds the two commands, and `backups` to a snapshot; before it, [all deletion is suspended](replica-backup-before-upgrade-keeps-no-files.md).
