# A corrected load was added to the rows of its first spelling

**Scripts.** `night-corrected-load-doubles-rows`

**Found by.** A model that tested the receipts of nights.

**How it showed.** The table had both, and the exit code was 0.

**Cause.** A withdrawn write stood in the way only if it was itself an append, and only under its table's old name.

**Fix.** Any withdrawn write that may have loaded rows does, and so does one whose table others have since renamed or dropped.

The case of a RENAME came back with the record of nights, whose timelines go by names. `RenamedTables` now follows the table by its id, and the correction is stale.

**Test.** `NightReceiptsTest.aCorrectedLoadIsNotAddedToTheFirst`, and the three after it
