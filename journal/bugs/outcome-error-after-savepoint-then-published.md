# A keyed transaction was published after its repeat had got an error behind a savepoint

**Scripts.** `outcome-error-after-savepoint-then-published`.

**Found by.** A tester of keys and transactions.

**How it showed.** The first sending's COMMIT waited at a paused coordinator. The repeat timed out after a SAVEPOINT, and its client left without a ROLLBACK, as psql does with ON_ERROR_STOP. Then the first sending was published.
After a first fix it still was, if its COMMIT came before that client had left.

**Cause.** An error that a savepoint may recover from is no outcome yet. Only ROLLBACK or COMMIT made it one.

**Fix.** A client that leaves gives its transaction up too, so the error is then recorded under the key. For the time until then, the catalog holds the error with the transaction, before the client is told it, and forgets it at ROLLBACK TO.
A held error becomes the key's outcome as soon as another job comes under that key, or the transaction's workspace is closed, as when its coordinator dies. So no sending waits for another.
The error cannot be the outcome at once, since the transaction may still recover and commit. Nor can it be 40003, since a client that sets savepoints chooses by the SQLSTATE what to do next.

**Test.** `KeyOutcomesTest`: `anErrorAfterASavepointFencesAnotherSendingAtOnce`, `anErrorAfterASavepointIsTheOutcomeOnceItsCoordinatorDies` and `anErrorAfterASavepointIsTheOutcomeOnceItsClientLeaves`.
`aSendingThatHasRecoveredFencesNoOther` and `aClientThatLeavesAfterItHasRecoveredLeavesItsKeyFree` passed before too.

**Cost.** A connection that breaks between such an error and its ROLLBACK TO uses the key up. So does another sending's COMMIT in that time: both then get the error.
`HoldFailure` and `Workspace.held_failure` are new in cluster version 5. Before it, only the client's ROLLBACK or leaving fences the other sending. Such an error costs up to three more entries in the catalog's log, and its ROLLBACK TO one.
