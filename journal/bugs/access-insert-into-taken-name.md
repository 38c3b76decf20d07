# After CREATE TABLE IF NOT EXISTS, a job inserted into the table of a user who had taken the name first

**Scripts.** `access-insert-into-taken-name`

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** Admin's job was CREATE TABLE IF NOT EXISTS and an INSERT. A user had created that table, and read the salaries. With a GRANT to PUBLIC she got ordinary users' rows too.

**Cause.** The CREATE succeeded, so its sender took the table for his own.

**Fix.** [A superuser's CREATE fails](access-teamwork-refused.md), with 42501 and not with 42P07, which scripts often ignore. An ordinary user's does not: he can insert only if the table was shared with him,
and [that cannot be told from teamwork](access-shared-name-taken-first.md). Nor is a plain INSERT refused, whose sender writes to a table that he found.

**Test.** `TakenNamesTest.aSuperusersCreateGivesHerNoClosedRowsUntilHerNameIsConfirmed`.

**Cost.** PostgreSQL only gives a notice here. A superuser who means her table confirms its owner once.
