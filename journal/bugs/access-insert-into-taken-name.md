# Until a superuser revokes CREATE on public, a user who takes a table's name first reads what others then INSERT into it

**Scripts.** `access-insert-into-taken-name`

**How it showed.** Admin's job is CREATE TABLE IF NOT EXISTS and an INSERT. A user has created that table, and reads the salaries.

**Cause.** Public is open by default, and such an INSERT cannot be told from one that is meant.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
