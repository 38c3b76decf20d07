# A REVOKE or an OWNER TO was lost with a DROP in its transaction

**Scripts.** `access-undrop-forgets-revoke-sent-with-drop`

**Found by.** A model that tested rights.

**How it showed.** The former grantee read the table after UNDROP, and the dropped table was open to its former owner.

**Cause.** The history took a dropped table's rights from before the COMMIT.

**Fix.** A transaction's DROP records the copy's owner, grants and retention in `PendingHistoryChanges`, and COMMIT gives them to the history.

**Test.** `HistoryFollowsTableTest.undropUndoesNoRevoke`, and `aDroppedTableIsOpenToItsVeryLastOwner`.
