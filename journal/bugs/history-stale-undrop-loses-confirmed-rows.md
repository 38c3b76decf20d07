# A stale UNDROP lost confirmed rows

**Scripts.** `history-stale-undrop-loses-confirmed-rows`

**Found by.** A model that tested backups and history.

**How it showed.** An open UNDROP committed after the table had been undropped, filled and dropped again.

**Cause.** COMMIT checked only that the table was not published at that moment.

**Fix.** A transaction notes each dropped table that it relies on. Any change to that table makes its COMMIT fail with 40001.

**Test.** `HistoryFollowsTableTest.aTransactionFailsIfItsDroppedTableHasChanged`.
