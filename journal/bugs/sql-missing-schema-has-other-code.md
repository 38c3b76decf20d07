# DROP and ALTER in a schema that does not exist fail with 42P01, where PostgreSQL gives 3F000

**Scripts.** `sql-missing-schema-has-other-code`

**How it showed.** The promise check's seed 305 sent the same statements to both. TRUNCATE, COMMENT and GRANT differ too. P26 promises PostgreSQL's SQLSTATE.

**Cause.** These statements look up the whole name and do not ask whether its schema exists. That is right only for queries, INSERT, UPDATE and DELETE.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
