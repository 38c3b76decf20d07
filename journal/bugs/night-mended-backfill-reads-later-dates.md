# A mended backfill read the rows of later dates

**Found by.** A model that tested the fixes to nights.

**How it showed.** A sum over a shared table, with no condition on the day, became that of the last date for every date, and the exit code was 0. The same happened to a named night that was finished after the next one, to a date that was added in front, and through a view, a clone, a glob of exports or an Iceberg table.

**Cause.** A rerun reads its inputs as they are now, and no rule asked who had written them after the night's turn.

**Fix.** Nights now have an order, and a job runs only if it is shown not to read what a later night has written. [The design](../nights-in-turn.md) says how.

**Test.** `NightsInTurnTest`, of whose first 29 cases 19 failed before the fix, and `DatedNightsFuzzTest`.

**Cost.** A job that reads a table without subpartitions, or an Iceberg table, is stale once a later night has appended to it, even if its WHERE leaves those rows out. So is one that picks its day by a join, and the DELETE or MERGE of a date that is added in front of a backfill. Mending takes up to four more queries of system tables, and an EXPLAIN for each job concerned.
