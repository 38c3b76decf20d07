# A file removed its live rows after their replacement had failed to load

**Found by.** A model that tested nights.

**How it showed.** A delivery was missing. The file went on to rename the live table away, or to delete the day, and only the statements that would refill it were skipped.

**Cause.** A job waited only for those with which it shared an object.

**Fix.** A job that removes, renames or edits anything needs all earlier jobs of its file (`NightAccess.guards`). A CREATE OR REPLACE counts if it has no query, reads its own table, or is not the file's last word on that table.

**Test.** `OrderOfFilesTest.nothingIsTakenAwayAfterAStatementOfTheFileHasFailed` and `butOtherStatementsGoOnBesideIt`. `RowsAfterOrderOfFilesTest.aFailedLoadLeavesTheLiveTableItsRows` runs the command.

**Cost.** Such jobs of one file run one after another. Those of different files still run side by side.
