# An overtaken sending got 40003 although it had dropped its staging table

**Scripts.** `outcome-overtaken-sending-told-unknown`, and `outcome-overtaken-sending-keeps-temporary-table` for what is left

**Found by.** [The promise check](../promise-check.md), with seed 301.

**How it showed.** In the promise check with seeds 301 and 351. Two sendings each created a temporary table, inserted from it and dropped it. The later COMMIT got 40003, and not the first outcome.

**Cause.** [The fix for overtaken sendings](outcome-overtaken-sending.md) asked whether a temporary table had been written, and not whether any such write was left.

**Fix.** A temporary table that the transaction has created and dropped no longer counts. A review added the DROP of several tables at once.

A sending that keeps its temporary tables was [fixed later](outcome-overtaken-sending-keeps-temporary-table.md).

**Test.** `KeyOutcomesTest.aSendingThatIsOvertakenGetsTheOutcomeIfItHasDroppedItsStagingTable`, and `...SeveralStagingTablesAtOnce`.
