# An overtaken sending got 40003 although it had dropped its staging table

**Scripts.** `outcome-overtaken-sending-told-unknown`, and `outcome-overtaken-sending-keeps-temporary-table` for what is left

**How it showed.** In the promise check with seeds 301 and 351. Two sendings each created a temporary table, inserted from it and dropped it. The later COMMIT got 40003, and not the first outcome.

**Cause.** [The fix for overtaken sendings](outcome-overtaken-sending.md) asked whether a temporary table had been written, and not whether any such write was left.

**Fix.** A temporary table that the transaction has created and dropped no longer counts. A review added the DROP of several tables at once.

**Attempt.** A sending that keeps its temporary tables still gets 40003 once. Publishing only those was considered and rejected: a statement that ran after the other's COMMIT has seen the rows of both
sendings, and may have copied them into such a table.

**Test.** `KeyOutcomesTest.aSendingThatIsOvertakenGetsTheOutcomeIfItHasDroppedItsStagingTable`, and `...SeveralStagingTablesAtOnce`.
