# A resumed batch read another temporary table than its first parts

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** A split by `random()` stored 1,010 rows with 745 of 1,000 ids. After a DROP INDEX, 1 row of 1,000 was stored.

**Cause.** A part that writes a temporary table had been made a transaction, whose repeat reads `random()` anew and skips DROP INDEX.

**Fix.** That was undone, until [checksums](outcome-resumed-transactions-have-other-temporary-table.md) made it safe.

**Test.** `ResentBatchTest.aBatchIsNotResumedFromAnotherTemporaryTable`
