# A deployment that was rolled back appended twice

**Found by.** A model that tested nights.

**How it showed.** A night ran from one folder, was mended from a second, and ran from the first again. An unchanged INSERT was repeated, and an undone one passed for done.

**Cause.** Steps were looked up by file and words, and a move took only the unchanged ones along.

**Fix.** A step is found by what it says, in any file. The record marks a step as `withdrawn`, so one that comes back after a correction is new.

**Test.** `NightIdentityTest.aDeploymentIsRolledBack`
