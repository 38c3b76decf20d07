# A function's `*` and NATURAL join took in later columns

**Found by.** A model that tested clients and keys.

**How it showed.** After ADD COLUMN, a body with RETURN gave another count, or 42P13.

**Cause.** A later column was left out only if the body had its name.

**Fix.** All are left out, unless the function returns that table's rows or a `*` has lost a column. PostgreSQL has no answer in those cases, and such functions go on working.
A model that tested this found that `count(DISTINCT t)` then missed the later columns, as it always had in a view. It now counts the whole row.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`, and `SchemasAndViewsTest.aStarInABodyTakesLaterColumnsOnlyWhereItMust`.

**Cost.** None.
