# The next night was stale after the mend of a swap

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** Each night fills a new table, swaps the names and drops the old one. After a mend of Monday, Tuesday lacked a version. If the CREATE itself was corrected, Monday's mend failed with 42P01.

**Cause.** Tuesday's replay drops the table that Monday has left, and interim versions were kept only of published tables. A corrected CREATE also took the id of Tuesday's table.

**Fix.** Such a version enters the history of the dropped table, where UNDROP and AS OF a time pass over it. None is kept if the mend purges or erases anything. A correction takes the id that its own night had made.

**Test.** `NightReplayTest.twoNightsThatSwapNamesAreMendedInTurn`
