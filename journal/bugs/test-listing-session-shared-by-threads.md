# `ListingSnapshotTest` used one session from two threads, and failed now and then

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** A count was off by one, after "Cannot re-use a Hasher" in the session of the test's writer.

**Cause.** Three tests write through one session after every request of a coordinator. Its background threads make requests too, so two of those messages could run in that session at once.

**Fix.** Only the requests of the reader's thread are followed by a write. The checks and the numbers of writes are unchanged.

**Test.** `aTransactionsCopyIsReadAtTheSameMomentToo` was seen to fail still without [its fix](outcome-transaction-copy-behind-listing.md).
