# A resumed batch stayed at a part that had failed under a savepoint

**Found by.** A model that tested clients and keys.

**How it showed.** Every later transaction got that part's duplicate key, so a loader that skips duplicates stored nothing more.

**Cause.** After ROLLBACK TO the repeat counted as a transaction without an error, whose ROLLBACK leaves its number to the next part.

**Fix.** A transaction that was told its key's failure has had an error.

**Test.** `ResentBatchTest.aBatchGoesOnPastAPartThatFailedUnderASavepoint`.

**Cost.** None.
