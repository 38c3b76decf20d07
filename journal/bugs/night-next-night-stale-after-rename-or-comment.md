# The next night was stale after a RENAME, a GRANT or a COMMENT

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** After a mend of Monday, Tuesday lacked a version, if the file ended with a GRANT or a COMMENT, or kept the former table by a RENAME.

**Cause.** The version between two nights was not kept where the night's last write had been carried.

**Fix.** The same as for [a carried append](night-next-night-stale-if-mend-keeps-an-append.md).

**Test.** `NightReplayTest.andAfterOtherChangesThanOfRows`
