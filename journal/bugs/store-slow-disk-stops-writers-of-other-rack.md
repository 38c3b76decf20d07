# One slow disk stopped the writers of the other rack

**Found by** a model that tested half-broken disks.

**How it showed.** With two racks, one worker whose syncs took half a second stopped nearly all writes, and was still shown as `quick`. On 71 machines it halved the rate.

**Cause.** Two members of a copyset waited for the only one in another rack. A spare stepped in only for a worker that had been judged slow, or while there was no second copy at all.
Nothing measured disks, so no verdict came. Spares were not chosen by rack either.

**Fix.** Disks have a measured speed, a spare steps in for any copy that is overdue, and every write has a spare for its second rack. See [slow-disks.md](../slow-disks.md).

**Test.** The script of this name, `ReplicationTest.aSpareInAnotherRackStepsInForALateMember`, `DiskPaceTest`, `WorkerSpeedEstimatorTest.aSlowDiskMakesItsWorkerSlowUnlessAllAreAlike`
and `TaskPlacementTest.noWorkerIsAloneInGivingAWriteItsSecondRack`.

**Cost.** An idle disk syncs one byte a second. A file whose member is late gets one more copy, which repair removes.
