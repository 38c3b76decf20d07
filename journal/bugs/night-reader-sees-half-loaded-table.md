# A report ran in the middle of another file's load

**Scripts.** `night-reader-sees-half-loaded-table`

**Found by.** A model that tested nights.

**How it showed.** The report had rows that the load went on to delete, or was empty.

**Cause.** The reader was put before the load's first statement that removes or replaces rows.

**Fix.** `TableLoad` counts a file's writes as a whole. Only a final DROP comes after the reader, which would otherwise always fail.

**Test.** `JobDependencyGraphTest.aReaderWaitsForAllOfAnotherFilesLoad`

The script stays too, since it has cases that those tests lack.
