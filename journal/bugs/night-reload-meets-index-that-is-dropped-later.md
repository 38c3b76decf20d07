# A reload met an index that the night drops only after it

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** The mended night lost rows and exited with 0, or left its table empty.

**Cause.** `AlterationRule` accepted a constraint that any earlier job drops, and looked back only to the nearest TRUNCATE.

**Fix.** The drop must precede the night's loads of the table, unless nothing reads or edits the rows from the first load on. Otherwise the night is stale.

**Test.** `NightReceiptsTest.noLoadMeetsAConstraintThatItsFirstRunDidNot`
