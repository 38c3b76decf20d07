# A retention or an erasure was lost with a DROP in its transaction

**Scripts.** `history-retention-set-with-drop-is-ignored`

**Found by.** A model that tested backups and history.

**How it showed.** After `SET RETENTION; DROP` in one message, the former retention applied. After `COMPACT; DROP`, UNDROP brought erased rows back.

**Cause.** The history took a dropped table's state from before the COMMIT.

**Fix.** A transaction's DROP records the copy's owner, grants and retention in `PendingHistoryChanges`, and COMMIT gives them to the history. If the transaction has erased the table, its copy is kept in place of the published version, so that UNDROP still finds the other rows.

**Test.** `HistoryFollowsTableTest.aRetentionHoldsBesideADropOrAnUndrop`, and `anErasureBesideADropOrAnUndropTakesOnlyItsOwnRows`.
