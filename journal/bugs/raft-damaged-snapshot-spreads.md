# A leader's damaged snapshot destroyed another member's good disk

**Scripts.** `raft-damaged-snapshot-spreads`

**Found by.** The review before the fixes began.

**How it showed.** One bit flipped in the leader's snapshot. A member that was behind replaced its own files with it and set them aside. After a power
cut two members were blank.

**Cause.** The file's checksum was checked only after Ratis had put it in place and purged the log. The sender never learned of the damage.

**Fix.** The receiver verifies the file before anything is replaced. A sender whose snapshot is refused, or has changed its size, verifies it, and
writes a new one from its state in memory.

**Test.** `RaftReplicaTest.aDamagedSnapshotReplacesNothing` and `CatalogServerTest.aMemberWhoseSnapshotIsRefusedWritesAnother`.

**Cost.** A snapshot is read once more for its checksum when it is received, and at each start.
