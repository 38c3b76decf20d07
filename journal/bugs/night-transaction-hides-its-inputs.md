# A transaction's reads were overlooked after IF NOT EXISTS

**Scripts.** `night-transaction-hides-its-inputs`

**Found by.** A model that tested nights.

**How it showed.** A correction went unnoticed, or rows were added twice.

**Cause.** Reads stopped counting at the first statement that might change the table.

**Fix.** They stop counting only once the transaction has emptied or replaced it. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aNightIsMendedAgainAndAgain` and `anAppendWhoseInputHasChangedIsStale`
