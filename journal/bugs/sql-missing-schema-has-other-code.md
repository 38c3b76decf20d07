# DROP and ALTER in a schema that does not exist failed with 42P01, where PostgreSQL gives 3F000

**Scripts.** `sql-missing-schema-has-other-code`

**Found by.** [The promise check](../promise-check.md), with seed 305.

**How it showed.** The promise check's seed 305 sent the same statements to both. TRUNCATE, COMMENT and GRANT differ too. P26 promises PostgreSQL's SQLSTATE.

**Cause.** These statements look up the whole name and do not ask whether its schema exists. That is right only for queries, INSERT, UPDATE and DELETE.

**Fix.** The catalog's commands on tables, views and rights first ask for the schema (`Namespace.requireSchemaOf`), and so does the planner when the table that a statement alters, empties or drops is missing.
IF EXISTS still passes. COPY was [fixed later](outcome-copy-differs-at-its-edges.md).

**Test.** `rare-forms.sql`, beside PostgreSQL.

**Cost.** The error of a command is recorded, so the catalog gives the new one from cluster version 5.
