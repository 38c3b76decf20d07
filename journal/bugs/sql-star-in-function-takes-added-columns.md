# A function's `*` and NATURAL join took in later columns

**Found by.** A model that tested clients and keys.

**How it showed.** After ADD COLUMN, a body with RETURN gave another count, or 42P13.

**Cause.** A later column was left out only if the body had its name.

**Fix.** All are left out, unless the function returns that table's rows or a `*` has lost a column. PostgreSQL has no answer in those cases, and such functions go on working.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`, and `SchemasAndViewsTest.aStarInABodyTakesLaterColumnsOnlyWhereItMust`.

**Cost.** None.
