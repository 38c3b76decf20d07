# A member deadlocked while it closed its log

**Scripts.** None.

**Found by.** One run in several of `CatalogServerTest.aDiskFromBeforeARestoreIsAnOldDisk`, which never ended.

**How it showed.** `RaftReplica.close` waited for Ratis, whose `SegmentedRaftLog.close` waited in `AwaitToRun.close` for the thread that evicts its cache.

**Cause.** That thread waits for the log's lock, which the closing thread holds. It takes more than six cached segments, and each term has its own. Ratis knows it as RATIS-2719, and no release has the fix, 3.3.1 included.

**Fix.** `RaftReplica.close` ends that thread first. Ratis has no public way to do so, so `RatisCacheEviction` uses reflection; delete it with a Ratis that has the fix. A cache without a limit would have needed none, but the members' heaps rely on that limit.

**Test.** `RaftReplicaTest.aLogClosesWhileItsCacheIsDueForEviction`.
