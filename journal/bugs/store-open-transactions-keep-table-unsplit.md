# A table that always had an open transaction was never split

**Scripts.** `store-open-transactions-keep-table-unsplit`

**Found by.** A model that reviewed placement and repair.

**How it showed.** Two loaders' transactions of a second overlapped. Each of the system's splits and REGROUPs rewrote the table, and was then refused.

**Cause.** The commit gave way to any transaction that had changed the table, and nothing kept new ones away.

**Fix.** Before [its last round](job-write-waits-for-background-regroup.md), the step has the catalog defer the Begin of transactions that are new to the table, and waits up to 10 seconds for the others.
Before it writes anything, it checks that those which are open end within that time, so a long transaction costs no work and makes nobody wait.

A table that always has a transaction of over 10 seconds still keeps its layout. A longer wait would stall users for as long. Rewriting the transactions' own files would need no wait, but helps only those that have just appended, and was not tried.

**Test.** `BackgroundRewriteTest.itGetsItsTurnBetweenTransactionsThatAlwaysOverlap`

**Cost.** Once for each step, a transaction's first write to the table may wait for 10 seconds and the last round.
