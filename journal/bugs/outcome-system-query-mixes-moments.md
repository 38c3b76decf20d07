# A statement that named a system table could see half of a COMMIT in ordinary tables

**Scripts.** None; it was a lead of [the fix for listings](sql-catalog-query-sees-half-a-commit.md), and the tests show it.

**Found by.** [A hunt in sessions, keys and transactions](outcome-hunt.md), which followed earlier leads.

**How it showed.** Two tables that every transaction wrote together had different counts, if the query also read `system.jobs` or `pg_class`. `system.tables.row_count` differed from `count(*)` in the same statement.
A transaction that had appended to a table missed, in such a query, the rows that others had published since.

**Cause.** Such a query is no job, so no Begin pins its inputs together or catches the transaction's copies up. It asked for each table's files by itself. A write read its listings while it was planned, and its rows at Begin.

**Fix.** A query took its tables' files from the snapshot of its listings, and [now pins them as a write does](job-system-query-loses-its-files.md). It checks that its views are unchanged. In a transaction it first sends `CatchUp`, which [was not enough](outcome-transaction-copy-behind-listing.md). A write that has read a listing is planned again with the listings
of the moment of its Begin. `system.jobs`, `system.nodes` and the tables of activity have no versions, and are still read as they are just then.

**Test.** `ListingSnapshotTest`: `ordinaryTablesBesideSystemTablesAreReadAtTheSameMoment` commits after every request that the reader makes, and `aTransactionThatHasAppendedSeesWhatOthersHaveAppendedSince`.

**Cost.** A query of `system.jobs` and an ordinary table now takes a snapshot too, and in a transaction that has written, a query of system tables makes one log entry. At first a write that read both a listing and a busy table
[lost every race](outcome-listing-write-loses-every-race.md). Cluster version 5 adds the command `CatchUp`, and snapshots answer for pages of files. Before that, all is as it was.
