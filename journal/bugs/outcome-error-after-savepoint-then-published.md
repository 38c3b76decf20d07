# A keyed transaction was published after its repeat had got an error behind a savepoint

**Scripts.** `outcome-error-after-savepoint-then-published`, which held after the fix, and has been narrowed to what is still open.

**Found by.** A tester of keys and transactions.

**How it showed.** The first sending's COMMIT waited at a paused coordinator. The repeat timed out after a SAVEPOINT, and its client left without a ROLLBACK, as psql does with ON_ERROR_STOP. Then the first sending was published.

**Cause.** An error that a savepoint may recover from is no outcome yet. Only ROLLBACK or COMMIT made it one.

**Fix.** A client that leaves gives its transaction up too, so the error is then recorded under the key, and fences the other sending.

**Test.** `KeyOutcomesTest.anErrorAfterASavepointIsTheOutcomeOnceItsClientLeaves`, and `aClientThatLeavesAfterItHasRecoveredLeavesItsKeyFree`, which passed before too.

**Cost.** A connection that breaks between such an error and its ROLLBACK TO uses the key up.

**Still open.** The other sending can be committed between the error and the client's leaving, or after the client's coordinator has died in that time. A ROLLBACK would be told so with 40003, but a client that just leaves hears nothing more.
The error cannot be the key's outcome at once, since the transaction may still recover and commit. Nor can it be 40003, since a client that sets savepoints chooses by the SQLSTATE what to do next.
The catalog would have to reserve the key for the failed transaction, and hold up every other sending until that recovers or ends. That was not built.
