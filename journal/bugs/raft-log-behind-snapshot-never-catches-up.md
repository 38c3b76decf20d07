# A member whose log ended before its snapshot could take no entry again

**Scripts.** `raft-log-behind-snapshot-never-catches-up`

**Found by.** The review before the fixes began.

**How it showed.** After a kill during the installation of a snapshot, or with one damaged entry, a member failed every append with "gap between
entries".

**Cause.** Ratis keeps the open segment of such a log, and appends the entry after the snapshot to it.

**Fix.** `RaftFolderRecovery` deletes every segment that has nothing after the snapshot. If one of Ratis's assertions fails in an append all the same,
the member starts Ratis again.

**Test.** `RaftReplicaTest.aLogThatEndsBeforeTheSnapshotIsDroppedAtTheStart`. The script stays too, for its kill in the middle of a real installation.
