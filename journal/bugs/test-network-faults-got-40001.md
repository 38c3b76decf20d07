# `NetworkFaultsTest` once saw a keyed transaction get 40001

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** At 5a7aedfd a client timed out, sent its transaction again under the same key, and got 40001. The run's record was not kept.

**Cause.** The client left between the transaction's last write and its COMMIT. Leaving rolled the transaction back, the COMMIT was sent all the same,
and its failure became the key's outcome. This is confirmed as far as it can be without the record: a test that lets the client leave at every step, with the three kinds of
transaction that the fault test sends, gets that 40001 at 5a7aedfd with each of them.

**Fix.** 4e8c25d9 had closed that step. On the present code the repeat succeeds after every step, and the rows are there once.

**Test.** `ClientLeavesTransactionTest`.
