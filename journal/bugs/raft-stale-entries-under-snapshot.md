# A former leader passed on entries that were never committed

**Scripts.** `raft-stale-entries-under-snapshot`

**Found by.** The review before the fixes began.

**How it showed.** After a failover, a member that caught up from the former leader lacked a confirmed INSERT, and the workers deleted its file. With
five members, pauses alone were enough.

**Cause.** Ratis drops its log for a received snapshot only if the log is not longer than the snapshot. A deposed leader kept its uncommitted entries
under the snapshot, and sent them later in place of it.

**Fix.** Before a snapshot is installed, `RaftMessageGate` compares the log's entry at the snapshot's end. If its term differs, the log is cut there,
and Ratis then drops the rest. If it is the same, the log is committed up to there and no snapshot is needed. `RaftFolderRecovery` applies the same
rule whenever a folder is loaded, which also mends folders of the earlier release.

**Test.** `RaftReplicaTest.entriesThatAReceivedSnapshotContradictsAreDropped`, `aLogThatAgreesWithAReceivedSnapshotGoesOn` and
`aLogThatContradictsTheSnapshotIsDroppedAtTheStart`.
