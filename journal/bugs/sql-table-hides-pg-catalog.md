# A user's table hid the table of pg_catalog that had its name

**Scripts.** None; it was found from a lead of [the second review](sql-second-review.md).

**Found by.** [A second review of the fixes to SQL](sql-second-review.md), as [a lead](sql-leads.md).

**How it showed.** With `search_path = s` and a table `s.pg_class`, `SELECT ... FROM pg_class` read that table, and `DELETE FROM pg_class` emptied it. PostgreSQL looks in `pg_catalog` first.

**Cause.** Names are resolved by the catalog, which does not know the tables of `pg_catalog`.

**Fix.** `SessionNameResolver` drops what was found for such a name, unless its schema comes before `pg_catalog`.

**Test.** `SessionStatementsTest.aUsersTableHidesOneOfPgCatalogOnlyIfThePathPutsItFirst`.
