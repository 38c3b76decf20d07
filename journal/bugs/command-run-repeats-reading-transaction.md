# A night could not be resumed if one of its transactions only read

**Scripts.** None; [the review](outcome-later-review.md) found it.

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md).

**How it showed.** `BEGIN; TABLE t; COMMIT; DROP TABLE t` was run again under its name. The transaction failed with 42P01, and all that followed it was skipped.

**Cause.** A transaction without writes has no COMMIT job, so nothing was kept under its key.

**Fix.** `run` then leaves a note under that key, and a later run that finds it does not send the transaction.

**Test.** `CommandOutcomesTest.aNightIsResumedThoughATransactionOnlyReadATableThatItHasDropped`.

**Cost.** One more query in `system.jobs` for each such transaction.
