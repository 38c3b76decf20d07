# DROP TABLE pg_class was tried 64 times, and failed as a lost race

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A review of the last fixes to SQL](sql-last-review.md).

**How it showed.** `DROP TABLE pg_class` failed with 40001, which tells a client to send it again.

**Cause.** DROP may name a relation of `pg_catalog`, since an older release let a table take such a name. Without such a table the planner found the system table, and the catalog found none to drop.

**Fix.** It fails with 42501, as `DROP TABLE pg_catalog.pg_class` does, also with IF EXISTS.

**Test.** `PgCatalogTest.wrongTypesAndNamesAreOrdinaryErrors`.
