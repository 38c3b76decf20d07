# JSON of a joined UUID column failed if it had a NULL

**Scripts.** `sql-json-of-joined-uuid-internal-error`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** XX000, from a StringIndexOutOfBoundsException.

**Cause.** `DictionaryAwareEvaluator` computed the expression for every entry, also for the empty one that stands in for a NULL.

**Fix.** It takes an empty entry for NULL unless the type has an empty value.

**Test.** `guards.sql` of `ScriptsAgreeWithPostgresTest`.
