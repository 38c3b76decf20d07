# A statement that every file repeats kept a report from waiting for its input

**Found by.** A model that tested nights.

**How it showed.** With CREATE SCHEMA IF NOT EXISTS or a GRANT on the schema in each file, a report had yesterday's rows, and the exit code was 0.

**Cause.** Such a statement counted as a write of the schema, so the later file followed the report. That made a cycle, and the graph gave up the wait in silence.

**Fix.** `JobSequence` never gives up a wait. It lets declarations and grants of different files change places, and refuses a night that still has a cycle. [The order of files](../order-of-files.md) has the design.

**Test.** `OrderOfFilesTest.whatEachFileRepeatsDoesNotTurnTheWaitOff` and `aWaitThatCannotBeKeptIsRefused`. `RowsAfterOrderOfFilesTest.readersThatAreNamedFirstGetTheNewRows` runs the command.

**Cost.** Some nights that ran on the old rows are refused until their files are named in order.
