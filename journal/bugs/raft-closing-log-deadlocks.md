# A member deadlocked while it closed its log

**Scripts.** None.

**Found by.** One run in several of `CatalogServerTest.aDiskFromBeforeARestoreIsAnOldDisk`, which never ended.

**How it showed.** `RaftReplica.close` waited for Ratis, whose `SegmentedRaftLog.close` waited in `AwaitToRun.close` for the thread that evicts its cache.

**Cause.** That thread seems to wait for the log's lock, which the closing thread holds.

**Fix.** None yet.
