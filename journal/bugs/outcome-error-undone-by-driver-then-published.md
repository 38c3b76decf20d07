# An error that a driver undoes with ROLLBACK TO does not fence another sending

**Scripts.** `outcome-error-undone-by-driver-then-published`

**Found by.** A tester who tried to break [the fix for errors after a savepoint](outcome-error-after-savepoint-then-published.md), of which it is the rest.

**How it showed.** A keyed transaction was sent twice. In the second sending, psycopg's nested `transaction()` met an error, sent ROLLBACK TO and ROLLBACK, and raised it. The first sending then committed.

**Cause.** ROLLBACK TO takes the error back, and a ROLLBACK without an error leaves the key free.

**Fix.** None was tried, for want of time. A ROLLBACK could record an error that was undone just before it. That would also use up the key of a client that has handled the error and means to try again.

**Test.** The script, which is expected to fail.

**Closed since** by [claiming keys](../key-claims.md). The later sending now rolls the earlier one back, and its ROLLBACK makes the undone error the outcome. The test is `KeyClaimsTest.nothingIsPublishedAfterAnErrorThatADriverUndoesBeforeItRollsBack`.
