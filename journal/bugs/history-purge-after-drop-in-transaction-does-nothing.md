# PURGE TABLE missed its own transaction's DROP

**Scripts.** `history-purge-after-drop-in-transaction-does-nothing`

**Found by.** A model that tested backups and history.

**How it showed.** `BEGIN; DROP TABLE t; PURGE TABLE t; COMMIT` kept the versions.

**Cause.** It looked only at published drops.

**Fix.** It also takes the table that the transaction has dropped under that name, if its user owned that.

**Test.** `HistoryFollowsTableTest.aPurgeReachesWhatItsTransactionHasDropped`.
