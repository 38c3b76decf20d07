# A write that had failed still made its transaction conflict over its table

**Scripts.** `outcome-undone-statement-fails-commit`

**Found by.** A tester of keys and transactions.

**How it showed.** A transaction's only write to `lookup` failed, and it went on from a savepoint. After another session had replaced `lookup`, it could neither read that nor commit (40001).

**Cause.** Begin makes the transaction's copy of its target, and nothing removed a copy that no job had committed to.

**Fix.** When a write fails, the catalog gives its target's name back, unless the transaction has changed anything under that name.
A review of that found a wrong answer: a view that the transaction had made missed a rename that was published while the failing write ran. The name is now kept if another session has changed it meanwhile.

**Test.** `TransactionsTest.aWriteThatFailedCausesNoConflict`, whose UPDATE passed before too. So did `aWriteThatFailedUndoesNoEarlierChange`, which guards the fix.
`ViewRacesTest.aViewIsNotPublishedIfItMissedAChangeWhileAWriteToItsTableFailed` has the case of the review.

**Cost.** It waits for cluster version 5, since all members must apply an Abort alike. No format changes.
