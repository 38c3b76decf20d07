# A retention or an erasure was lost with an UNDROP in its transaction

**Scripts.** `history-undrop-transaction-skips-retention-and-erasure`

**Found by.** A model that tested backups and history.

**How it showed.** The kept versions expired early, or still showed erased rows.

**Cause.** A table that did not exist before the COMMIT was taken to have no history.

**Fix.** Every change now compares the kept versions with the final owner and retention, and applies the erasure mark.

**Test.** `HistoryFollowsTableTest.aRetentionHoldsBesideADropOrAnUndrop`, and `anErasureBesideADropOrAnUndropTakesOnlyItsOwnRows`.
