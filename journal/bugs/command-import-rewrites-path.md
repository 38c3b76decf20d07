# `import` read another file than the one named, or took a column from the working folder

**Scripts.** `command-import-rewrites-path`

**Found by.** A tester of the clients and connectors.

**How it showed.** With `--append` or `--types`, `current/../rates.csv` meant the file beside the link `current`. A working folder called `depot=test` filled the column `depot`.

**Cause.** The path was made absolute, and `..` was removed as text.

**Fix.** `..` is resolved by the file system. For a client's files, only the folders that the path spells out after it add columns. Under a location all those below it do, as for `read_csv`, and docs/sql.md now says so.

**Test.** `CommandOutcomesTest.anImportReadsItsPathAsItWasGiven`.

**Cost.** None.
