# A resumed batch had a temporary table with other types

**Found by.** A model that tested the fixes to batches.

**How it showed.** It stored 200 in place of 155, after the template of a LIKE had changed.

**Cause.** No [checksum](outcome-resumed-transactions-have-other-temporary-table.md) was taken of a new, empty table.

**Fix.** One is taken after a LIKE, and all cover the columns.

**Test.** `ResentBatchTest.aBatchIsNotResumedFromATemporaryTableWithOtherTypes`
