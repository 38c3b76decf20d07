# In a transaction, a query with a system table could still see half of a COMMIT

**Scripts.** None; [a review](outcome-last-review.md) of [the fix for such queries](outcome-system-query-mixes-moments.md) found it by reading, and the test shows it.

**Found by.** [A review of the last fixes to sessions and keys](outcome-last-review.md).

**How it showed.** A transaction had appended to `a`, or renamed it. Others committed rows to `a` and `b` together. Its query of both and of `system.tables` counted some of those in `b` only.

**Cause.** The transaction's copy of `a` was caught up by one request, and the snapshot taken by a later one. What was committed between them was missing from the copy.

**Fix.** A snapshot holds each copy as it would be if it were caught up just then. That is computed and not stored, so no race is left and nothing is tried again.

**Test.** `ListingSnapshotTest.aTransactionsCopyIsReadAtTheSameMomentToo`.
