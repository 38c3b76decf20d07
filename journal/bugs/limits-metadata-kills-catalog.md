# Comments, defaults and views could fill the heap of every member of the catalog

**Scripts.** `limits-metadata-kills-catalog`

**Found by.** The review before the fixes began.

**How it showed.** About ten COMMENT statements of 12 MB killed all members, and again at each restart, because the statements were in the log.

**Cause.** Nothing counted the memory of tables, and the limit on definitions was a fixed 128 MB of characters, whatever the heap.

**Fix.** `MetadataSize` estimates the heap of every table, version, file group, view, comment, grant and draft from the state alone, and the stores
keep the sums. The leader writes its capacity (two thirds of its heap beyond 96 MB) into each log entry, as it does the time, so all members refuse
the same commands, also on replay. `CatalogMemoryLimit` refuses growth beyond it with 53400, and one object of more than 16 MB with 54000. An ordinary
user may own seven times what then stays free: a half, as in the sessions' pool, would refuse a cluster whose 30,000 tables have one owner. Drops,
TRUNCATE, DELETE and compaction are never refused; within a transaction they draw on a reserve of an eighth. Checking on the leader before the log was
rejected, because a repeated Commit could then be refused although its first sending had been applied.

**Test.** `CatalogMemoryLimitTest`. `ReplayCheckingCatalog` now applies every command with a capacity, so the other tests of the state machine run the
accounting too.

**Cost.** `LogEntry.capacity` is new in cluster version 5; a cluster at version 4 has no limit until it is finalized. The capacity is
[that of the smallest member](limits-unequal-members.md). A small catalog refuses somewhat before its heap would have been full: one of 400 MB takes 110 MB of metadata, and one of 4
GB takes 2,266 MB. Bounds that tables share are charged to each. A user who fills the catalog can stop a user who owns still more from growing, until
a superuser drops something.
