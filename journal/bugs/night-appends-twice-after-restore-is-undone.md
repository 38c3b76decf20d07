# A night appended twice after its RESTORE was undone

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A table was restored to before a night, loaded again, and restored to the night's first result. The next run added the rows once more.

**Cause.** The restored state had an earlier write of the same step.

**Fix.** A step with a write before the restored state is stale.

**Test.** `NightEvidenceTest.norOnTopOfItsOwnFirstResult`
