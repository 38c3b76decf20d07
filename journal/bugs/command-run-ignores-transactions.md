# `stowage run` ignored BEGIN and COMMIT, and destroyed the input of a failed job

**Scripts.** `command-run-ignores-transactions`

**Found by.** The review before the fixes began.

**How it showed.** After a failed `INSERT INTO archive SELECT ... FROM inbox`, the DELETE or TRUNCATE of `inbox` was published, within a transaction or not.

**Cause.** BEGIN and COMMIT were dropped. A writer waited for the earlier readers, but ran however they had ended.

**Fix.** A transaction is one keyed job. A job that may take rows away is skipped unless every earlier reader of those rows is done, also across INSERTs in between.

**Test.** `CommandOutcomesTest.aNightThatFailsOrIsRefusedKeepsTheRows`, `JobFileParserTest`, `JobDependencyGraphTest.aLaterFileTakesRowsAwayOnlyOnceTheirReaderIsDone` and `RandomNightsTest`.

**Cost.** One failed job skips more of the night. The statements of a transaction run one after another.
