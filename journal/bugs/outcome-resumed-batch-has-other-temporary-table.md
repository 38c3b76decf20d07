# A resumed batch read another temporary table than its first parts

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** A split by `random()` stored 1,010 rows with 745 of 1,000 ids. After a DROP INDEX, 1 row of 1,000 was stored.

**Cause.** A part that writes a temporary table had been made a transaction, whose repeat reads `random()` anew and skips DROP INDEX.

**Fix.** That is undone, so such a part gets 22023 in another session. Parts that the client itself puts within BEGIN and COMMIT still have both faults.

**Test.** `ResentBatchTest.aBatchIsNotResumedFromAnotherTemporaryTable`
