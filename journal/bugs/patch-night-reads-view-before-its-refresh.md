# A job read a materialized view between its CREATE and its REFRESH

**Scripts.** `patch-night-reads-view-before-its-refresh`

**Found by.** A model that tested nights.

**How it showed.** The report had the rows of the day before.

**Cause.** A REFRESH ended the list of jobs that fill a view, and DROP MATERIALIZED VIEW IF EXISTS did not count as a table's does.

**Fix.** `TableLoad` counts a file's writes as a whole, and knows both kinds of DROP.

**Test.** `JobDependencyGraphTest.aReaderWaitsForAllOfAnotherFilesLoad`
