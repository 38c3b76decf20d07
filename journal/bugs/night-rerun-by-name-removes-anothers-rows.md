# A rerun by the name of a table or file removed others' rows

**Found by.** A model that tested the operator's tools, from the code.

**How it showed.** `--rerun totals`, which the manual gives for corrected SQL, replaced a table into which somebody else had inserted, and the exit code was 0.

**Cause.** Every form of `--rerun` counted as the answer to a message that the user had never seen.

**Fix.** Only `--rerun FILE:LINE`, which that message names, does. The other forms are refused with it.

**Test.** `NightWatchesTest.onlyARerunByItsLineRemovesAnothersRows`. Four tests of `NightReceiptsTest` had relied on the old behaviour, and now give the line.

**Cost.** After an ALTER or DELETE by hand, a rerun that empties the table needs its line too.
