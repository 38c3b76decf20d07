# A write to a temporary table is told that the table does not exist, if its coordinator is declared dead meanwhile

**Scripts.** `outcome-lost-temporary-table-told-missing`

**How it showed.** The promise check's seed 303. After a pause of its coordinator, an INSERT got 42P01 for `pg_temp.lb`. P26 forbids that, and the documents promise 57P01.

**Cause.** Read from the code: only `NamespaceReader.resolve` asks `hasLostTemporaryTables`. A job whose names were resolved before that finds its table missing.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
