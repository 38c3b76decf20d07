# After CREATE TABLE IF NOT EXISTS, a job inserted into the table of a user who had taken the name first

**Scripts.** `access-insert-into-taken-name`

**How it showed.** Admin's job was CREATE TABLE IF NOT EXISTS and an INSERT. A user had created that table, and read the salaries. With a GRANT to PUBLIC she got ordinary users' rows too.

**Cause.** The CREATE succeeded, so its sender took the table for his own.

**Fix.** [The CREATE fails](access-taken-name-still-replaced.md), with 42501 and not with 42P07, which scripts often ignore.

A plain INSERT is not refused. Its sender did not create the table and has not been told that he did: each form of CREATE either gives him a table of his own, of a superuser
or with a confirmed owner, or fails. Nobody else can then drop or rename that table, but for the owner of its schema. So he writes to a table that he found, which is how users share tables, and what PostgreSQL does.

**Test.** `TakenNamesTest.noCreateSettlesForWhatSheMadeUntilASuperuserConfirmsIt`.

**Cost.** PostgreSQL only gives a notice here. Users who share a table or a schema that one of them made, and all send IF NOT EXISTS, need a superuser to confirm its owner once.
