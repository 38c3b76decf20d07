# A background REGROUP lost to transactions for ever, and held the other writers

**Scripts.** `job-regroup-starves-writers-beside-transactions`

**Found by.** A model that tested jobs and placement.

**How it showed.** Beside short transactions that updated the table, it was rewritten 65 times, and an INSERT waited for 43 s.

**Cause.** After two conflicts the job held only the commits of jobs outside transactions.

**Fix.** It holds new transactions as well. One that is already open can still cost it another attempt.

**Test.** `BackgroundRewriteTest.transactionsThatMakeItStartAgainComeToWaitWithoutAPlace`.

**Cost.** From a step's third attempt on, a transaction's first write to the table waits for the whole rewrite, as other writes do.
