# A WITH query failed although nothing needed it

**Scripts.** `sql-skipped-with-query-fails`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** A subquery that CASE skipped for every row failed if it had a WITH query that groups or recurses.

**Cause.** A shared subplan runs whatever its readers' guards say.

**Fix.** A WITH query that is read once and can fail is planned as a subquery. Otherwise a guarded reader gets a copy that has no rows unless the guard passes for one. That is not done for a query with a LIMIT or a window that is read twice, since two copies could differ, nor within a recursive term. Those can still fail.

**Cost.** Under a guard, a WITH query that can fail is computed once for each reader.

**Test.** `guards.sql` of `ScriptsAgreeWithPostgresTest`.
