# A query that a batch had rolled back could not be described in its repeat

**Found by.** A model that tested clients and keys.

**How it showed.** With asyncpg it got 40003 once a later part had dropped its table.

**Cause.** Describe looked only at the job that has the part's number by now.

**Fix.** It looks for the `RolledBackPart` first, as running the query does.

**Test.** `ResentBatchTest.aQueryThatWasRolledBackIsDescribedAsItWasThen`.

**Cost.** None.
