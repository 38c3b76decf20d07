# Under a path of only `pg_temp`, a missing table was taken for a system table

**Scripts.** `sql-missing-table-taken-for-system-table`

**Found by.** A tester who tried to break [the fix for `pg_temp` in a path](outcome-api-path-refuses-missing-table.md), which had caused it.

**How it showed.** `DROP TABLE IF EXISTS` got 42501.

**Cause.** The second search had no schema left, and fell back on `pg_catalog`.

**Fix.** It is used only if the path has a schema that lasts.

**Test.** The case of `pg_temp` alone in `SchemasAndViewsTest`.

**Cost.** None.
