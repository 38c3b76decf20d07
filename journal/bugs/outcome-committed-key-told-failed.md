# A committed transaction got a definite error when it was sent again

**Scripts.** `outcome-committed-key-told-failed`

**Found by.** The review before the fixes began.

**How it showed.** The repeat's query or Describe of a table that a skipped write would have made, or that the first sending had dropped, got 42P01.

**Cause.** Only the errors of writes were checked against the key, and a query could take the key for itself.

**Fix.** Every error now passes `ClientSession.settle` before a client is sent it. Under a key, `KeyOutcomes` first makes the error the key's outcome
in the catalog. If the key has another job, the client gets that job's error, or 40003 if it has succeeded or still may. A repeat also runs its writes
to temporary tables, and a query that it cannot answer does not fail it, so the client can reach the first outcome. A query after a write looks the
key up again, so that it never sees the rows of two sendings.

**Test.** `KeyOutcomesTest`: `aRepeatedTransactionHasItsTemporaryTables`, `aRepeatGoesOnAfterAQueryThatItCannotAnswer` and
`aSendingDoesNotSeeItsRowsTwiceIfAnotherIsCommittedMeanwhile`.

**Cost.** One log entry for each query that follows a write in a keyed transaction.
