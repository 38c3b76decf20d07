# The job API reported `TRUNCATE a, b` as done, and published nothing

**Scripts.** `outcome-api-truncate-of-several-does-nothing`

**Found by.** A model that tested clients.

**How it showed.** The tables kept their rows, and `DROP INDEX i, j` left both indexes.

**Cause.** Such a statement runs in an implicit transaction, which the end of its message commits. `HttpJob` executed the statement without a message around it, and closing its session rolled it back.

**Fix.** `HttpJob` goes through `ClientSession.runMessage`, as a SQL client's message does.

**Test.** `JobApiAgreesWithSqlTest` runs each kind of statement both ways, with and without a key, and fails for a new kind that it lacks.
