# DROP FUNCTION dropped a function with other parameters

**Scripts.** `sql-drop-function-ignores-argument-types`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `DROP FUNCTION IF EXISTS fee(date) CASCADE` dropped `fee(int)` and its views.

**Cause.** The parser passed over the list of types, also for ALTER, COMMENT ON, GRANT and REVOKE.

**Fix.** `FunctionSignatureCheck` compares the list with the stored function before the command is sent. The catalog's commands are unchanged, so a function that is dropped and created again between the two steps is still taken by its name.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.
