# A repeat of a keyed batch is taken for another job if the batch had failed while its first statement was prepared

**Scripts.** `outcome-batch-repeat-taken-for-another`

**Found by.** [The promise check](../promise-check.md), with seed 411.

**How it showed.** The promise check's seed 411, once. Two INSERTs before one Sync were cancelled while the first was being bound, and got 57014. The same bytes under the same key then got 22023, "a different statement".
Both errors are definite, and nothing was published.

**Cause.** When the first statement fails, it is not yet known that more follow. `KeyOutcomes.settle` records the error under that statement's text, and the repeat's implicit COMMIT is compared with it as a transaction.

**Fix.** A COMMIT that differs from its key's job gets that job's error, if the job failed before it ran and its text is one of the transaction's first 256 statements (`KeyOutcomes.earlyFailure`).
A transaction without that statement still gets 22023. The converse had the same fault: a transaction that failed in its only write was recorded as `COMMIT`, so that write by itself got 22023. It is now recorded under the write's text.

**Test.** `KeyOutcomesTest`: `aBatchThatFailedWhileItsFirstStatementWasPreparedKeepsThatError` and `aTransactionThatFailedInItsFirstWriteIsRepeatedWithOrWithoutBegin`.
