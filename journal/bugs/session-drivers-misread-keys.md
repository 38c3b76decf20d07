# Drivers misread keys and parameters

**Scripts.** `session-drivers-misread-keys`

**Found by.** A model that tested clients.

**How it showed.** psqlODBC listed a primary key without its last column and crashed on indexes, and SQLAlchemy could not reflect a table with a UNIQUE constraint.

**Cause.** `pg_index.indkey` and its like were arrays. PostgreSQL's vectors start at 0, and are written `1 2`.

**Fix.** They are marked as vectors, and behave so. Clients are told PostgreSQL's types, by which psqlODBC decodes them. Its query of parameters also needed `proargnames` and `has_function_privilege`. Their binary format is not implemented.

**Test.** `PgCatalogTest.theVectorsOfAnIndexStartAtZeroAndAreWrittenWithSpaces`
