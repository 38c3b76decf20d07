# A transaction's COMMIT counted a copy on a worker that had just died

**Scripts.** `replica-transaction-commits-on-dead-holder`

**Found by.** [A review of the fixes to stored files](replica-review.md).

**How it showed.** With two workers, a transaction inserts rows. One worker is killed, and COMMIT is sent at once. It is confirmed.

**Cause.** JobCommandProcessor.addJob goes by the catalog's view of the workers. Unlike OutputCommitter, nothing calls the holders first.

**Fix.** Before each try of a COMMIT, the coordinator asks the catalog who holds the transaction's new files, and calls them as it does for a job
(`HolderCheck`). Unless two machines answer for each file, the COMMIT waits for repair, as it does once the death is known, and in the end fails with 53000.

**Cost.** A read of the catalog and a round trip to the holders for each COMMIT that publishes something. The query `ListWrittenHolders` is new in cluster version 5.

**Test.** `TransactionsTest.aCommitCountsNoHolderThatHasDiedUnnoticed`.
