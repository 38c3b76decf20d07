# A keyed transaction whose client left as its COPY to a URL started could never be sent again

**Scripts.** `outcome-lost-transaction-export-uses-key`

**Found by.** A tester of keys and transactions.

**How it showed.** Every repeat got 40001, which said "send it again".

**Cause.** The COPY is a job with a key of its own, `k (part 2)`. It failed because its transaction had been rolled back, and that key kept the failure.

**Fix.** A keyed job that fails with 40001 in a transaction that is gone is recorded as refused, [as that transaction's COMMIT is](outcome-rolled-back-transaction-uses-key.md). A job whose output may exist has 40003, and keeps its key.

**Test.** `KeyOutcomesTest.anExportThatIsLostWithItsTransactionLeavesItsKeyFree`.

**Cost.** It waits for cluster version 5, since all members must apply an Abort alike. No format changes.
