# CREATE OR REPLACE still filled a table whose name a user had taken first

**Scripts.** `access-taken-name-still-replaced`

**How it showed.** Admin replaced her table by a query with LIMIT 0, and then inserted the salaries. Or the query named `pg_views` without its schema, or had its values written in it.

**Cause.** The earlier fix asked where the job's rows came from. No list of sources can be complete, since the rows may come with any later statement.

**Fix.** One rule replaces that list: CREATE never settles for an object whose name another ordinary user took. It covers tables, views and schemas, with OR REPLACE or
[IF NOT EXISTS](access-insert-into-taken-name.md), whoever sends it. The catalog marks an object as *claimed* when an ordinary user creates or renames it. A superuser's
`ALTER ... OWNER TO` takes the mark away, so a table that was given to a user, or confirmed as hers, is replaced as before and keeps its owner and grants.

**Test.** `TakenNamesTest.noCreateSettlesForWhatSheMadeUntilASuperuserConfirmsIt` and `aRenameTakesANameToo`. The first takes the place of
`replacingHerTableGivesHerNoRowsThatSheMayNotRead`, which let the job pass once she could read its input. `TablePrivilegesTest.rightsOutliveAReplacementButNotADrop` now confirms
the owner before admin replaces her table, and checks the same.

**Cost.** A job that replaces another user's own table needs that confirmation once. `TableOwnership.claimed` needs cluster version 5, and older objects do not have it, so an upgrade stops no
job that ran before. `ReadTablesReply.claimants` is new, and `JobPurpose.RELOAD` is only read. A catalog of be4e31f9 is read as before, but should take a snapshot
before it is upgraded: the end of its log would be replayed under the new rule.
