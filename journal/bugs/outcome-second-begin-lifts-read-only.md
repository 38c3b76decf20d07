# A second BEGIN made a read-only transaction writable

**Scripts.** None; [a review](outcome-last-review.md) found it beside PostgreSQL.

**Found by.** [A review of the last fixes to sessions and keys](outcome-last-review.md).

**How it showed.** `BEGIN READ ONLY; SELECT 1; BEGIN READ WRITE; INSERT ...` wrote. PostgreSQL gives 25001.

**Cause.** Only SET was [checked](outcome-portals-outlive-their-transaction-state.md).

**Fix.** BEGIN sets its modes in the same way as SET TRANSACTION.

**Test.** One more case in `TransactionsTest.aReadOnlyTransactionThatHasBegunItsWorkStaysReadOnly`.
