# A query that also read a system table lost its files to compaction, or to a DROP

**Scripts.** `job-system-query-loses-its-files`

**Found by.** A tester of jobs and maintenance.

**How it showed.** With `(SELECT count(*) FROM system.nodes)` added, a long query of a table that got small INSERTs started again and again, and then failed. It also failed if the table was dropped meanwhile.

**Cause.** Such a query is no job and sent no Begin, so nothing pinned its ordinary tables.

**Fix.** If its plan reads an ordinary table, it goes on as a job does, and [reads its listings as of its Begin](outcome-listing-write-loses-every-race.md). To its user it is still no job:
it takes no key, waits neither in the job queue nor for memory, and `system.jobs` leaves its record out. The second way of reading a table's files, without pins, is gone.

**Test.** `ListingSnapshotTest.ordinaryTablesBesideSystemTablesKeepTheirFilesUntilTheQueryEnds`.

**Cost.** Such a query is planned up to three times, writes two entries to the catalog's log, and takes a job's id and a place in the history. The counters of jobs count it.
Its record has the setting `unlisted`, which is no new field. A coordinator of an older release ignores that, and so lists it. A query of system tables alone is as it was.
