# A batch of the extended protocol that failed was left half published

**Scripts.** `outcome-batch-half-published`

**Found by.** The review before the fixes began.

**How it showed.** asyncpg's `executemany` and pgJDBC's text of several statements kept the rows before the one that failed.

**Cause.** Each Execute was a job by itself.

**Fix.** A write that is not followed by the Sync begins an implicit transaction, which the Sync commits. The gateway looks ahead in the client's
messages, so a single statement is still one job, and survives a lost connection if it has a key.

**Test.** `SqlClientsTest.whatIsSentTogetherIsOneTransactionUnderOneKey` and `TransactionsTest.theStepsBeforeASyncAreOneTransaction`.

Two tests of `LayoutReuseTest` and one of `SecondLayoutClusterTest` joined statements with semicolons and relied on each being published by itself. They now send them one by one, with the same checks.

**Cost.** A batch takes two more log entries, and can get 40001. An Execute that nothing follows waits a second before it runs.
