# A transaction that indexed its source missed its correction

**Found by.** A model that tested the operator's tools.

**How it showed.** The night said `done`, with the old results.

**Cause.** The index made the source the job's own target.

**Fix.** [Such an index changes no contents](night-index-after-reload-cannot-be-mended.md), so the transaction runs again.

**Test.** `NightReceiptsTest.aNightIsMendedAgainAndAgain`
