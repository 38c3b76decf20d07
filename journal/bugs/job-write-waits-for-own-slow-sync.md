# A write waited for its own slow sync

**Found by** a model that tested half-broken disks.

**How it showed.** A write took as long as one of its workers needed to sync, although two other holders had synced the same files long before.

**Cause.** A task reported only after the writer's own sync. It was not hedged either, since its tasks were computed.

**Fix.** A write is done at the first two machines that have synced it, in two racks. The writer is listed as a holder once it has synced too. See [slow-disks.md](../slow-disks.md).

**Test.** `ReplicationTest.twoMembersSufficeIfTheWritersOwnSyncIsLate`, and the two tests after it.
