# The system's own split of a range failed a transaction

**Scripts.** `outcome-system-split-fails-transaction`

**Found by.** The review before the fixes began.

**How it showed.** The only session of a cluster got 40001 at COMMIT.

**Cause.** A split gives a table a new layout version, and background jobs waited only for running jobs.

**Fix.** The catalog refuses the system's split of a table that an open transaction has changed. It is tried again later.

**Test.** `RangeGrowthTest.aSplitWaitsForATransactionThatHasWrittenToTheTable`.

**Cost.** The refused split's work is lost, and a table that always has an open transaction is not split. The rule holds from cluster version 5.
