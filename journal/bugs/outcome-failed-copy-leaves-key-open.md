# A transaction was told that it failed, and an earlier sending was then committed

**Scripts.** `outcome-failed-copy-leaves-key-open`

**Found by.** The review before the fixes began.

**How it showed.** The error came from a COPY's input or from a result that had begun.

**Cause.** Only errors that were thrown before the reply were recorded under the key.

**Fix.** Every error now passes `ClientSession.settle` before a client is sent it. Under a key, `KeyOutcomes` first makes the error the key's outcome
in the catalog. If the key has another job, the client gets that job's error, or 40003 if it has succeeded or still may. An error that a savepoint
could recover from is recorded when the transaction is given up.

**Test.** `KeyOutcomesTest.anInterruptedCopyFencesAnEarlierSendingOfItsTransaction` and
`anErrorAfterASavepointIsTheOutcomeOnceTheTransactionIsGivenUp`.
