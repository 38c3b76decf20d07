# A night that ends with a retention could not be finished

**Found by.** A model that tested the fixes to nights.

**How it showed.** A done append was stale over the next night's other subpartition.

**Cause.** [A fix](night-finished-late-erases-next-nights-rows.md) counted any write that has yet to run.

**Fix.** It counts only one that reads another of the night's results.

**Test.** `NightInputsTest.aRetentionThatHasYetToRunOutdatesNothing`
