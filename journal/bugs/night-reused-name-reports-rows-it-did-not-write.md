# A night that wrote nothing reported rows

**Scripts.** `night-reused-name-reports-rows-it-did-not-write`

**Found by.** A model that tested nights.

**How it showed.** A second run printed just what the first had.

**Cause.** Done jobs were sent again, and their first counts printed.

**Fix.** They are reported as done in an earlier run, and counted apart. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.whatChangesNoInputRunsNothingAgain`
