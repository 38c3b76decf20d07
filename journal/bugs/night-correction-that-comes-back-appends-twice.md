# A correction that had failed once no longer corrected

**Found by.** A model that fixed the matching of steps.

**How it showed.** This was read from the code. A correction failed, the first statement was put back, and then the correction was tried again.

**Cause.** The correction found its old step, which was older than the last run of the statement that it corrected.

**Fix.** A withdrawn step that was never done is not found again.

**Test.** `NightIdentityTest.aCorrectionThatHasFailedAndComesBackStillCorrects`
