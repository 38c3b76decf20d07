# A rerun deleted others' later appends

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A night deletes its day, inserts it and reports on the table. Run again unchanged, it deleted a row that somebody had added to that day.

**Cause.** The report read that row, so `LateRows` put it before the night's DELETE.

**Fix.** Late rows move only in a table that the night does not fill.

**Test.** `NightEvidenceTest.norInATableThatTheNightFills`
