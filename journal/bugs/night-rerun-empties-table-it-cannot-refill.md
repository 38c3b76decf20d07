# A mended night emptied a table that it could not fill again

**Scripts.** `night-rerun-empties-table-it-cannot-refill`

**Found by.** A model that tested nights.

**How it showed.** One of two files had been archived. The table was replaced, and stayed empty.

**Cause.** Nothing asked whether the inputs of a job that is taken along still exist.

**Fix.** `RerunTrial.requireInputs` makes a missing or unreadable input an obstacle. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.noTableIsEmptiedThatCannotBeFilledAgain`
