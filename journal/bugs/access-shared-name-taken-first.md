# While everybody may take names, a user who poses as a colleague receives rows

**Scripts.** `access-shared-name-taken-first`

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** A user takes a table's name and grants it to everybody, and another ordinary user's CREATE TABLE IF NOT EXISTS and INSERT fill it. Or she makes a schema that his search path names, and so also answers
his queries. Or admin replaces her table or view by a statement that has the values written in it. Or she swaps two of her schemas, each with a table of admin's under the same name, of which she may read one.

**Cause.** `public` and the database are open to all by default, and a name means the object that has it.

**Attempt.** Every CREATE that met another user's object [was refused](access-taken-name-still-replaced.md). That [stopped honest users](access-teamwork-refused.md), and was narrowed. The three ways in which she got the rows of a
superuser's tables were [closed later](access-superuser-fills-exchanged-table.md), and their cases moved from the script to a test. The script now has their forms for an ordinary user, and the view's case.

**Why no rule about statements could fix it.** Each case that is left is, statement for statement, one that must work, so no rule can run the one and refuse the other:
- `TakenNamesTest.usersShareWhatOneOfThemMade` has a colleague's table that is granted, settled for, and found ahead of another on the search path. To refuse only rows that she may not read would stop everybody who
  loads a team's table from a table of his own, which is what GRANT INSERT is for.
- `aSuperuserCanRunHerNightAgain` replaces her tables and views by her own statements, which have constants in them. Her view gives her no more than those: it is still read with her rights
  (`herViewThatASuperuserReplacesIsStillReadWithHerRights`).
- Swapping two schemas is how a new set of tables is put into service. The table that then has the name is admin's own, with the grants that he gave it.

PostgreSQL 15 runs all of them, and is safe only because nobody may create in `public`, or create a schema, until that is granted. Only an administrator knows who may take names, and `REVOKE CREATE`
[lets him say so](access-names-can-be-squatted.md). As the default, even of new clusters only, it would break the promise that anybody may create a table, on which every ordinary user's first job relies.

**Fix.** [A new cluster starts closed](../closed-by-default.md), and each user gets a schema for that first job.

**Test.** `ClosedByDefaultTest`.
