# A backfill whose dates alter their table could no longer be mended

**Found by.** A model that tested the fixes to nights.

**How it showed.** With ADD COLUMN IF NOT EXISTS, SET DEFAULT or SET NOT NULL in its file, a mended backfill was stale at its second date. [Turns](../nights-in-turn.md) had caused it.

**Cause.** A later date's ALTER counted as a write that must come after the earlier date's new rows.

**Fix.** It does not, if the earlier date has only loaded subpartitions. An ALTER that converts rows reads them, and so is still out of date.

**Test.** `NightsInTurnTest.oneWhoseFilterExcludesThemIsMended`
