# A transaction conflicted with its own REVOKE on ALL TABLES

**Scripts.** `history-revoke-after-drop-conflicts-with-nobody`

**Found by.** A model that tested backups and history.

**How it showed.** COMMIT failed with 40001 after a DROP and such a REVOKE. So it did after a DELETE or an UNDROP.

**Cause.** On `public` that statement takes effect at once, and the transaction took the changed grants for another session's work. On another schema it missed the tables that the transaction had dropped, so UNDROP gave the grant back.

**Fix.** The transaction accepts its own change, as it does for DROP USER. The REVOKE also reaches the tables that the transaction leaves dropped.

**Test.** `HistoryFollowsTableTest.undropUndoesNoRevoke` and `aRevokeOnASchemaReachesWhatItsTransactionHasDropped`.
