# A log table kept a report from waiting for its input

**Found by.** A model that tested nights.

**How it showed.** Each file's transaction added a line to one log, and the report had yesterday's rows.

**Cause.** All writers of a table kept the order given, and the graph took that for proof that the later file needed the report.

**Fix.** `RowLineage` follows rows by statements, so only a real flow of rows keeps a reader on the old ones. Appends of different files change places if a wait needs that. Edits of the log are refused.

**Test.** `OrderOfFilesTest.whatEachFileRepeatsDoesNotTurnTheWaitOff` and `aWaitThatCannotBeKeptIsRefused`. `RowsAfterOrderOfFilesTest.readersThatAreNamedFirstGetTheNewRows` runs the command.
