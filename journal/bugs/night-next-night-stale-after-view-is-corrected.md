# The next night was stale after its view was corrected

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A file begins with CREATE OR REPLACE VIEW or FUNCTION. After that was corrected and Monday was mended, Tuesday lacked a version of it.

**Cause.** A view's former definition is kept by the write that replaces it. Tuesday's write lost that when it was carried over the mended view.

**Fix.** It gets the mended definition instead.

**Test.** `NightReplayTest.andAfterOtherChangesThanOfRows`
