# A long backfill by timestamps or texts could no longer be mended

**Found by.** A model that tested the fixes to nights.

**How it showed.** With 48 later dates in a table that is subpartitioned by `date_trunc('day', at)`, a job was stale although its condition excluded them. [Turns](../nights-in-turn.md) had caused it.

**Cause.** The later subpartitions travel in a setting, and only DATEs and integers were shortened to runs.

**Fix.** Any value with a date or a number in it has a successor.

**Test.** `UnseenSubpartitionsTest`

**Cost.** More than some 50 later values that form no runs still make a job stale.
