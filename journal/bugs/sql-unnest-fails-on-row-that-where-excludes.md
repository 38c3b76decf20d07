# A function in FROM failed on a row that WHERE excludes

**Scripts.** `sql-unnest-fails-on-row-that-where-excludes`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `jsonb_array_elements` failed on an old message under `id > (SELECT max(id) FROM handled)`.

**Cause.** A subquery's join stood above the Unnest, and a condition that can fail never passed another.

**Fix.** `RowFunctionGuards` moves every condition on the input of a function that can fail below it, before subqueries become joins. As in PostgreSQL, a condition on the elements then no longer guards one that reads only their row.

**Test.** `guards.sql` of `ScriptsAgreeWithPostgresTest`.
