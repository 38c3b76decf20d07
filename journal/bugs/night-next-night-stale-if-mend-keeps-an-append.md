# The next night was stale if a mend had kept an append

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A night edits a table and then appends to it. After a correction of Monday's edit, Tuesday could not get that correction.

**Cause.** The version between the nights was kept only after a step that had run, since the history knew a state only by its job.

**Fix.** An interim version stores its state, and is kept after a carried write too.

**Test.** `NightReplayTest.andAfterAnAppendThatTheMendHasOnlyCarried`
