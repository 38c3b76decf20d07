# A night could not be resumed after a finished transaction had been reformatted

**Scripts.** `command-run-reformatted-transaction`

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** With line breaks added to a finished transaction, the night got 22023 for it, and skipped the INSERT after it. Nothing was repeated or lost.

**Cause.** The key is made of the words, but the cluster compares the exact text under it, and its error did not tell another spelling from another search path.

**Fix.** The error now says whether the settings differ, whatever else does. If they do not, the key's job is this one, and `run` reports that job's outcome.

**Test.** `CommandOutcomesTest.aNightIsResumedThoughATransactionOrALongStatementHasBeenReformatted`.
