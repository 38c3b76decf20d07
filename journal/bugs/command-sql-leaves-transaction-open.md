# `stowage sql` reported success for writes that it never committed

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** `sql -c 'BEGIN; INSERT ...'` printed "Done" and exited with 0, and the row was gone.

**Cause.** The command closed its connection without looking at the transaction.

**Fix.** It fails if the last script ends within a transaction that has written.

**Test.** `CommandOutcomesTest.aScriptThatLeavesItsWritesUncommittedFails`.
