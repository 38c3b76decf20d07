# Transactions let a user publish any multiple of max_stored_bytes

**Scripts.** `access-quota-through-transactions`

**Found by.** The review before the fixes began.

**How it showed.** Eight transactions each created a table `t` within the limit, renamed it and committed. Appends in several transactions did the same.

**Cause.** Of all the copies of one name, only the largest was counted.

**Fix.** From cluster version 5 on, each copy counts as what its COMMIT would add: the files that its transaction wrote, or its growth if it replaces the table.

**Test.** `RightsInTransactionsTest.whatOpenTransactionsHaveWrittenCountsAgainstTheLimit`.

**Cost.** For a user who is near the limit, a commit lists the files of that user's tables in open transactions.
