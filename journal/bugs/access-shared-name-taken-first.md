# While everybody may take names, a user who poses as a colleague receives rows (open)

**Scripts.** `access-shared-name-taken-first`

**How it showed.** A user takes a table's name and grants it to everybody, and another ordinary user's CREATE TABLE IF NOT EXISTS and INSERT fill it. Or she takes a schema's name, drops the schema once admin has made a
table in it, and makes both anew. Or admin replaces her table by a query that reads nothing, and inserts closed rows later.

**Cause.** `public` and the database are open to all by default, and a name means the object that has it.

**Attempt.** Every CREATE that met another user's object [was refused](access-taken-name-still-replaced.md). That [stopped honest users](access-teamwork-refused.md), and was narrowed.

**Why no fix is possible.** The first case is, statement for statement, how two users share a table. In the others the INSERT is one that a superuser may mean. Only an administrator knows who may take names, and
`REVOKE CREATE` [lets him say so](access-names-can-be-squatted.md). As the default, it would stop every job that creates a table today.

**Test.** The script, which is expected to fail.
