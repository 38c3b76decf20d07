# A corrected job of a resumed night read rows that a later INSERT had added

**Scripts.** `command-run-resumed-reader-sees-later-rows`

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** `INSERT INTO archive SELECT ... FROM t` failed on a misspelled column, and the `INSERT INTO t` after it ran. When the night was corrected and resumed, the archive got that row too.
The same happened if it was the table's name that was misspelled, or if the job was added later.

**Cause.** `JobGraphRunner` held back a job that only adds rows if an earlier reader was unknown, but not if it had failed or been skipped. And nothing compared a new job with those that were done.

**Fix.** Every change needs the earlier readers of its table. A resumed night asks `system.jobs` which of its jobs are done, and is refused before anything runs if a write that is not done
belongs before one that is. Two jobs that only add rows to one table may change places.

**Test.** `CommandOutcomesTest.aCorrectedJobReadsNoRowsThatALaterJobAdds` and `aNightIsRefusedIfACorrectedJobBelongsBeforeOneThatIsDone`.
`JobDependencyGraphTest.aJobThatOnlyAddsRowsRunsEvenIfAnEarlierReaderFails` asserted the bug, and now asserts the opposite as `aJobThatOnlyAddsRowsNeedsItsEarlierReadersToo`.

**Cost.** A failed report stops the loading of its tables until the night is resumed. With `--night`, the command first reads its user's jobs of the last day.
