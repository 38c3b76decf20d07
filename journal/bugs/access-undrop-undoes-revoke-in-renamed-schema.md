# UNDROP undid a REVOKE that was made under another name of the schema

**Scripts.** `access-undrop-undoes-revoke-in-renamed-schema`

**Found by.** A model that tested rights.

**How it showed.** A user read an undropped table, although all her grants in its schema had been revoked.

**Cause.** A dropped table knew its schema only by the name that it had then.

**Fix.** It records the schema's id too. The migration looks that up by name for the tables that version 6 has dropped.

**Cost.** A new field in the history.

**Test.** `HistoryFollowsTableTest.aRevokeOnARenamedSchemaReachesItsDroppedTables`.
