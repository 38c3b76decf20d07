# A night with SELECT INTO could not be mended

**Scripts.** `night-select-into-cannot-run-again`

**Found by.** A model that tested nights.

**How it showed.** The job failed with 42P07 at its own table.

**Cause.** The rerun looked for the word CREATE.

**Fix.** `StatementEffect.overExisting` turns it into CREATE OR REPLACE TABLE. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aNightIsMendedAgainAndAgain`
