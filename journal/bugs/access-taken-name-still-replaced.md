# A superuser's CREATE OR REPLACE of a table whose name a user took first is not refused if its query has LIMIT 0 or names pg_views without its schema

**Scripts.** `access-taken-name-still-replaced`

**How it showed.** The user reads the salaries that admin inserts into the empty table, and the text of a view that is hidden from her.

**Cause.** coordinator/.../statement/TableChangeBuilder.java, readsOnlyStoredTables, passes both. A scan that the optimizer removes pins no table for the catalog to check.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
