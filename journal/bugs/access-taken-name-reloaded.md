# A user who took a name first still received what a superuser loaded under it

**Scripts.** None; the review found it beside `access-names-can-be-squatted`.

**How it showed.** Admin's CREATE OR REPLACE of a user's table handed her the rows of a closed location or of `system.jobs`. So did one of an empty table, followed by an INSERT.

**Cause.** The catalog compared her rights only with the tables that the job had pinned.

**Fix.** The coordinator begins such a job, and one that reads STDIN, with the purpose `RELOAD`. The catalog refuses its commit if the table then belongs to another user who is no superuser.

**Test.** `TakenNamesTest.norIsHerTableReplacedByOneWithRowsFromElsewhere`.

**Cost.** `JobPurpose.RELOAD` needs cluster version 5. A superuser who means to reload an ordinary user's table from files uses TRUNCATE and INSERT, or drops it.
