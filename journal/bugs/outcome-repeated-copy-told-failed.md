# A published COPY was told that it failed when it was sent again

**Scripts.** `outcome-repeated-copy-told-failed`

**Found by.** The review before the fixes began.

**How it showed.** The repeat was cancelled, or met a full disk, while its rows arrived.

**Cause.** The key was looked up only once all the rows were there.

**Fix.** Every error now passes `ClientSession.settle` before a client is sent it. Under a key, `KeyOutcomes` first makes the error the key's outcome
in the catalog. If the key has another job, the client gets that job's error, or 40003 if it has succeeded or still may. So a first sending that is
interrupted now uses its key up, unless its client has gone.

**Test.** `KeyOutcomesTest.aRepeatedCopyThatIsInterruptedIsNotToldThatItFailed` and `theErrorOfAnInterruptedCopyIsTheOutcomeOfItsKey`.
