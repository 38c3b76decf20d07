# An import put a folder's value into another column

**Scripts.** None.

**Found by.** A tester of the clients and connectors.

**How it showed.** `import --append --no-header` of `depot=7/a.csv`, which has one column, into `(id, fee, depot)` stored 7 in `fee`.

**Cause.** Without a header every column was matched by position, also those that folders add after the files' own.

**Fix.** Only the files' columns are matched by position.

**Test.** `CommandOutcomesTest.anImportWithoutAHeaderMatchesAFoldersColumnByName`.

**Cost.** A folder whose name is not that of a column is now an error, as it is with a header.
