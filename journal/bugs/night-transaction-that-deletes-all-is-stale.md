# A transaction that deletes all rows and loads them could not be mended

**Scripts.** `night-transaction-that-deletes-all-is-stale`

**Found by.** A model that tested the receipts of nights.

**How it showed.** It was said to change rows twice.

**Cause.** A DELETE of all rows counted as reading them.

**Fix.** It reads nothing, as a TRUNCATE does.

**Test.** `NightReceiptsTest.aNightIsMendedAgainAndAgain`
