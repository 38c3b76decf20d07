# A user who took a name first still received what a superuser loaded under it

**Scripts.** None; the review found it beside `access-names-can-be-squatted`.

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** Admin's CREATE OR REPLACE of a user's table handed her the rows of a closed location or of `system.jobs`. So did one of an empty table, followed by an INSERT.

**Cause.** The catalog compared her rights only with the tables that the job had pinned.

**Fix.** At first such jobs were refused kind by kind. [One rule](access-taken-name-still-replaced.md) now covers them all.

**Test.** `TakenNamesTest.norIsHerTableReplacedByOneWithRowsFromElsewhere`.
