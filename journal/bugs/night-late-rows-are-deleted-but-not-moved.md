# Late rows were deleted but not moved

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A night that moves a queue's rows up to `now()` deleted late rows without copying them.

**Cause.** Both steps were given the late rows, but by its first clock the INSERT passed over them.

**Fix.** If rows are read before they are edited, and one of those steps names the clock, late rows make the night stale.

**Test.** `NightEvidenceTest.butNotByStepsThatReadTheClock`
