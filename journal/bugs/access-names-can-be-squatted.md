# A user who took a name first received others' rows and queries

**Scripts.** `access-names-can-be-squatted`.

**Found by.** The review before the fixes began.

**How it showed.** A user created `pay_run`, and read the salaries after admin's CREATE OR REPLACE of it. A user created the schema `ann`, and so answered the queries of ann, whose search path began with `"$user"`. No administrator could prevent either.

**Cause.** A replaced table keeps its owner, `"$user"` meant any schema of that name, and the right to create could not be revoked.

**Fix.** Replacing another user's table [is refused](access-taken-name-still-replaced.md). `"$user"` means only a schema that the user or a superuser owns.
An INSERT into a table of the wrong owner cannot be told from one that is meant, so `REVOKE CREATE ON SCHEMA public` and `ON DATABASE stowage` now work, as in PostgreSQL.
Both stay granted by default, since existing jobs rely on that.

**Test.** `TakenNamesTest`. `RollingUpgradeDriver` now uses the REVOKE on the database as the statement that needs the newest version, in place of one of version 4.

**Cost.** All of it needs cluster version 5, and adds no field: a closed object has a grant of USAGE to PUBLIC. `GRANT CREATE ON SCHEMA public`, which did nothing, now takes a superuser and cannot be rolled back.
