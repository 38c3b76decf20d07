# The rule for taken names refused users who share a schema or a table

**Scripts.** None; caused by the fixes of `access-taken-name-still-replaced` and `access-insert-into-taken-name`.

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** Each of these failed with 42501, though it ran before and, where it exists, runs in PostgreSQL: a second user's CREATE SCHEMA IF NOT EXISTS or CREATE TABLE IF NOT EXISTS on what the first had
granted him; a name in a shared schema that a later schema of the path has too; and admin's run of a night of CREATE OR REPLACE that an ordinary user had run before.

**Cause.** The rule refused every CREATE that met another ordinary user's object, whether or not she would get anything by it.

**Fix.** Only these refusals are left (`ClaimedTarget`):
- A superuser's CREATE OR REPLACE TABLE ... AS, unless she may read all that it names: tables, also behind views, and locations. System tables never pass. Names are checked, and not the plan, so LIMIT 0 hides nothing.
  The commit names the owner who was checked, so taking the name while the job runs gains nothing.
- His other forms of CREATE OR REPLACE TABLE, and his CREATE TABLE IF NOT EXISTS, since their rows come later.
- A name that she took in `public`, ahead of another owner's in the search path.

**Test.** `TakenNamesTest`: `usersShareWhatOneOfThemMade`, `aSuperuserCanRunHerNightAgain` and `norDoesSheGainByTakingItWhileTheJobRuns`. Two of its tests no longer expect the refusals that were removed, and
expect more of the others. `TablePrivilegesTest.rightsOutliveAReplacementButNotADrop` is again what it was before the rule.

**Cost.** [Some ways to receive rows](access-shared-name-taken-first.md) are open again, as they are in PostgreSQL. `Replace.entitled_owner` needs cluster version 5. Such a job reads the catalog twice more.
