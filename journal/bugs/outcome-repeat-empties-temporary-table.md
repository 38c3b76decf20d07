# A repeat filled its temporary table from rows that had changed

**Scripts.** `outcome-repeat-empties-temporary-table`

**Found by.** A model that tested clients.

**How it showed.** The first sending moved an inbox into a temporary table. The repeat succeeded with an empty one.

**Cause.** A repeat runs its temporary writes, and checked only that they could run.

**Fix.** The key records the versions that each such write read, also through views. If those or the number of added rows differ, the table becomes a placeholder. Reading the old versions from the history would not do, since one that the transaction had changed was never published. Files with as many rows, `now()` and `random()` are still read anew.

**Cost.** One read of the catalog for each temporary write of a keyed transaction, and a new field in its key.

**Test.** `KeyOutcomesTest.aRepeatFillsNoTemporaryTableFromRowsThatHaveChanged`
