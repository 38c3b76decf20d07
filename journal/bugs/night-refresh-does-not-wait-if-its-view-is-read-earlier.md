# A REFRESH ran before its input was replaced

**Found by.** A model that tested nights.

**How it showed.** A dashboard was named before the files that refresh its materialized view and replace that view's input. All had yesterday's rows.

**Cause.** A reader of a materialized view counted as reading the view's inputs, since a DROP ... CASCADE of those must wait for it. That made a cycle.

**Fix.** `JobSequence` tells a job that needs a table's rows from one that only needs it to exist. The second kind may pass any write but a DROP or a RENAME.

**Test.** `OrderOfFilesTest.aRefreshWaitsWhoeverReadsItsView`. `RowsAfterOrderOfFilesTest.readersThatAreNamedFirstGetTheNewRows` runs the command.
