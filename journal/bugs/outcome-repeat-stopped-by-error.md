# After an error, a repeat was told that it was another job, or never reached its outcome

**Scripts.** None; the review of these fixes found it.

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** A repeat's query failed, the rest of its message was skipped, and COMMIT gave 22023 for a committed transaction. An error from Describe, DECLARE or a
dropped schema failed the repeat with 40003 however often it was sent.

**Cause.** Only the errors of running a query were forgiven, and COMMIT compared the writes as if none could be missing. A transaction also stayed a repeat when its key changed.

**Fix.** No error fails a repeat, and after one a COMMIT that cannot match the first sending gives 40003. A write whose names cannot be resolved is skipped like any other.

**Test.** `KeyOutcomesTest`: `aRepeatThatSkippedWritesAfterAnErrorIsNotToldThatItIsAnotherJob`, `aRepeatGoesOnAfterADescriptionThatItCannotGive` and
`aRepeatDoesNotNeedTheSchemaThatItsFirstSendingDropped`.
