# A report did not wait for a reload by TRUNCATE and INSERT

**Found by.** A model that tested nights.

**How it showed.** It had yesterday's rows, with the exit code 0 and no notice.

**Cause.** Only a table whose first writer created it had a load to wait for.

**Fix.** `TableLoad` follows what the table holds from statement to statement. So a reload, a swap by RENAME and a load that two files share all count, whatever grants and declarations come first. A CREATE under a search path now passes over schemas that do not exist.

**Test.** `OrderOfFilesTest.toEmptyAndRefillATableIsToReplaceIt`, `anEarlierFileThatOnlyPreparesTheTableDoesNotLoadIt` and `aReloadAfterWhatMaySaveTheOldRowsNeedsAStatedOrder`. `RowsAfterOrderOfFilesTest.readersThatAreNamedFirstGetTheNewRows` runs the command.

**Cost.** A file that copies a table's old rows ahead of such a reload needs `--order given`.
