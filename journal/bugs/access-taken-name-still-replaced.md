# CREATE OR REPLACE still filled a table whose name a user had taken first

**Scripts.** `access-taken-name-still-replaced`

**Found by.** [A second review of the later fixes](second-review.md).

**How it showed.** Admin replaced her table by a query with LIMIT 0, and then inserted the salaries. Or the query named `pg_views` without its schema, or had its values written in it.

**Cause.** The earlier fix asked where the job's rows came from. No list of sources can be complete, since the rows may come with any later statement.

**Fix.** The catalog marks a table as *claimed* when an ordinary user creates or renames it, and a superuser's `ALTER ... OWNER TO` takes the mark away. At first no CREATE settled for another user's claimed object.
That refused too much, so [now](access-teamwork-refused.md) a superuser replaces it only by a query whose names she may all read. Values that are written in the statement [still reach her](access-shared-name-taken-first.md).

**Test.** `TakenNamesTest.aSuperusersCreateGivesHerNoClosedRowsUntilHerNameIsConfirmed` and `aRenameTakesANameToo`.

**Cost.** Any other replacement of her table needs that confirmation once. `TableOwnership.claimed` needs cluster version 5, and older objects do not have it, so an upgrade stops no
job that ran before. `ReadTablesReply.claimants` is new, and `JobPurpose.RELOAD` is only read. A catalog of be4e31f9 is read as before, but should take a snapshot
before it is upgraded: the end of its log would be replayed under the new rule.
