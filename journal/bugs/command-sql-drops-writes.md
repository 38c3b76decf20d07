# `stowage sql` dropped rows and reported success

**Scripts.** `command-sql-drops-writes`

**Found by.** A tester of the clients and connectors.

**How it showed.** A second `COPY FROM STDIN` of one input stored nothing, and an EXECUTE of an INSERT that was left without a COMMIT was no error.

**Cause.** The first COPY gets all of the input, and the server ignores what follows `\.`. And the command did not take an EXECUTE for a write.

**Fix.** The command remembers what was prepared. A second COPY from a file or pipe fails: dividing the input would be a new feature, which must parse CSV, since `\.` can stand within quotes.

**Test.** `CommandOutcomesTest`: `anIndirectWriteThatIsLeftUncommittedFails` and `aSecondCopyDoesNotTakeTheEndOfInputForNoRows`.

**Cost.** None.
