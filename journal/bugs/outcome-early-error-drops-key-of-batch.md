# An error before the first write dropped the key

**Scripts.** `outcome-early-error-drops-key-of-batch`

**Found by.** A model that tested declared batches.

**How it showed.** After a syntax error or a failed DEALLOCATE, the batch ran without a key, and its repeat stored it twice.

**Cause.** The error took the key before a batch had been started.

**Fix.** Such an error starts the batch as its first part. That of DEALLOCATE, CLOSE or FETCH leaves the key alone.

**Test.** `ResentBatchTest.anErrorBeforeTheFirstWriteDoesNotDropTheKey`
