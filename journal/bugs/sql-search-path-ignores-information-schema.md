# The search path did not find the views of information_schema

**Scripts.** `sql-search-path-ignores-information-schema`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `SELECT ... FROM tables` got 42P01.

**Cause.** The catalog resolves names, and knows nothing of those views.

**Fix.** `SessionNameResolver` gives such a name that schema unless an earlier one has it.

**Test.** `catalog-queries.sql` of `ScriptsAgreeWithPostgresTest`.
