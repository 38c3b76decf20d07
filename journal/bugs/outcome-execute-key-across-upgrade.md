# An EXECUTE that was repeated after the upgrade was told that it is another job

**Scripts.** `outcome-execute-key-across-upgrade`

**Found by.** [A hunt in the catalog](catalog-hunt.md).

**How it showed.** `EXECUTE p(7)` was committed under a key at version 4, and its repeat at version 5 got 22023.

**Cause.** The key stands for the arguments' values at version 4, and [for their words](outcome-execute-of-now-told-other-job.md) from version 5.

**Fix.** A sending at version 5 has both digests, also for a whole transaction. The values are compared if either sending is from before.

**Test.** `KeysAcrossUpgradeTest.anExecuteWithArgumentsCanBeRepeatedAfterTheUpgrade`.

**Cost.** The key of such a job takes 18 bytes more. Format: `SubmissionFingerprint.data_by_values`, in version 5.
