# A query of information_schema can see half of another session's COMMIT

**Scripts.** `sql-catalog-query-sees-half-a-commit`

**How it showed.** The promise check's seed 312, three times, with no fault needed. While a transaction renamed a table, or a schema was renamed, `information_schema.tables` lacked tables and views that
existed both before and after. The script also sees one table under both its names. A tool that asks whether a table exists, as dbt does, can be told that it does not.

**Cause.** Read from the code: `CatalogDatabaseListing` asks the catalog separately for rights, for schemas and views, and for tables, and joins answers of different moments.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
