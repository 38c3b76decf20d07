# The repeat of a failed transaction could commit without an error

**Found by.** A model that read the fixes of keys. A sibling showed when it was reproduced.

**How it showed.** A keyed transaction's ROLLBACK TO was refused, so its COMMIT got 0A000. The repeat caught the same errors, and its COMMIT returned normally with nothing stored.
So did the repeat of a transaction that had lost its connection between an error and its ROLLBACK TO: each of its writes was told the first one's duplicate key.

**Cause.** A repeat gets its key's failure at each write. A program takes that for the error of one statement and returns to a savepoint, and COMMIT then found no work to publish.

**Fix.** Such a COMMIT gets the key's failure. After a refused ROLLBACK TO, the COMMIT's error is that failure, and a repeat gets it even if it has not returned to a savepoint.

**Test.** `ResentBatchTest.aCommitAfterARefusedRollbackToFailsInItsRepeatToo` and `aRepeatThatCatchesTheFailureOfItsKeyCannotCommit`.

**Cost.** None.
