# One job read two snapshots of an Iceberg table through two locations

**Scripts.** None.

**Found by.** A review of [the fix for one location](external-iceberg-two-snapshots.md).

**How it showed.** With two locations on one catalog and a job that appended, `alias.db.t` and `lake.db.t` gave different counts in one query.

**Cause.** Tables were pinned by location and name.

**Fix.** Each location still asks its catalog, with its own credentials. If the answer descends from a version that the attempt has pinned, the first name is asked for again.
If that has taken the same commits, the two are one table, and the first version holds. Options cannot tell, since one catalog has many spellings, and a table's id cannot, since a registered copy shares it.
The descent is read from the table's log of metadata files. So it is missed if more commits fall between two requests of one planning than the table keeps in that log, by default 100.

**Test.** `IcebergReadTest.aTableOfTwoLocationsThatShareACatalogIsReadAtOneSnapshot`. `aRegisteredCopyOfATableHasSnapshotsOfItsOwn` guards against taking two tables for one.

**Cost.** One more request to the catalog when a table descends from another that the job reads.
