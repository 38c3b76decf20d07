# A corrected DROP SCHEMA dropped somebody else's table

**Scripts.** `night-corrected-transaction-drops-anothers-table`

**Found by.** A model that tested the receipts of nights.

**How it showed.** The table had been made in the night's schema after the first run.

**Cause.** A correction was checked only for the objects that its first spelling wrote.

**Fix.** All that it drops is checked.

**Test.** `NightReceiptsTest.aCorrectedDropTakesNoOtherTableAlong`
