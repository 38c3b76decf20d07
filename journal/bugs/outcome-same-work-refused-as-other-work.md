# The same work was refused as other work

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** A transaction that was cut off before ROLLBACK TO got 22023 when sent again. So did a batch that drops its temporary table, in its own session, and a keyed DROP of one.

**Cause.** The error had become the key's failure, and each later write was compared with it as if it were the first. A name whose temporary table had gone resolved otherwise, which changed its fingerprint.

**Fix.** The first write is compared for all, so each gets the recorded error. The key cannot be left free, since [a client may leave because of that error](outcome-error-after-savepoint-then-published.md). A write counts as temporary if its first sending did, in that session or in a declared batch.

**Test.** `ResentBatchTest`: `aTransactionThatWasCutOffAtAnErrorGetsThatErrorAgain`, `theDropOfATemporaryTableCanBeRepeatedInItsSession` and `aBatchWithATemporaryTableIsResumedFromAnyPart`

**Cost.** A keyed write in a session with temporary tables asks the catalog once more.
