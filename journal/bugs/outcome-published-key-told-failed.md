# A published job got a definite error when it was sent again

**Scripts.** `outcome-published-key-told-failed`

**Found by.** The review before the fixes began.

**How it showed.** A repeated COPY that timed out got 57014, and a repeated INSERT whose source was gone got 42P01 from Describe.

**Cause.** Errors from before a job is submitted were recorded without the key, or the catalog's answer about the key was dropped.

**Fix.** Every error now passes `ClientSession.settle` before a client is sent it. Under a key, `KeyOutcomes` first makes the error the key's outcome
in the catalog. If the key has another job, the client gets that job's error, or 40003 if it has succeeded or still may.

**Test.** `KeyOutcomesTest.aRepeatWhoseTablesAreGoneIsNotToldThatItFailed` and `aRepeatedCopyThatIsInterruptedIsNotToldThatItFailed`.
