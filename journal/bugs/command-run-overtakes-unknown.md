# `stowage run` added rows that a job of unknown outcome might still read

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** After `INSERT INTO archive SELECT ... FROM t` had ended as `unknown`, and so might still be queued, a later `INSERT INTO t` was sent.

**Cause.** Only jobs that take rows away were held back.

**Fix.** Any change waits for a later run if an earlier reader is unknown.

**Test.** `CommandOutcomesTest.aJobWhoseAnswerNeverComesIsUnknownAndHoldsBackWhatWouldChangeItsInput`.
