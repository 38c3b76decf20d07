# Disks that stalled together for ten seconds lost all but one good copy of a file

**Scripts.** None. [The fix for reads that hang](replica-hung-read-stops-drain.md) made it likely. It was shown with a real catalog and scripted workers.

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md).

**How it showed.** The scrubber had a file's three holders read it at the same time, and all gave up. Their disks then came back, so each could vouch for the file when the others asked.
All three were reported as damaged, and the catalog kept only one.

**Cause.** `ReplicaVerifier` took the first failed read for the truth, however long ago it was. Besides, every new try at a replica that hangs left another thread behind,
so repair's retries at one file could use up the 256 after which a worker reads nothing.

**Fix.** A replica is reported only if it fails again after another holder has read its own. A worker answers at once for a file whose read is still hanging, until it gets a new replica of it.

**Test.** `RepairAroundFaultsTest.noReplicaIsGivenUpAfterAllDisksHaveStalledTogether`, and new steps in `ReplicationTest.aReplicaWhoseReadHangsIsDamagedAndHoldsUpNoOther`. Both fail without the fix.

**Cost.** One more read of each damaged replica.
