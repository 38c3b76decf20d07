# An erasure did not name the backup of a clone's source

**Scripts.** `history-erasure-misses-backup-of-source`

**Found by.** A model that tested backups and history.

**How it showed.** Nothing was named, although a catalog backup kept the erased row for the purged source.

**Cause.** Only the table's own pinned versions were looked for.

**Fix.** Those of its sources, clones and namesakes count too.

**Test.** `HistoryFollowsTableTest.anErasureNamesTheBackupOfAPurgedSource`.
