# UNDROP undid a REVOKE on ALL TABLES

**Scripts.** `access-undrop-undoes-revoke-on-all-tables`

**Found by.** A model that tested rights.

**How it showed.** The former grantee read and changed the table again.

**Cause.** The REVOKE did not reach dropped tables' grants.

**Fix.** `HistoryRightsUpdater` takes them too, by an index of grantees, also for IN SCHEMA.

**Test.** `HistoryFollowsTableTest.undropUndoesNoRevoke`, and `aRevokeOnASchemasTablesReachesDroppedOnesWhenItCommits`.
