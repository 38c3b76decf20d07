# An open PURGE destroyed another user's table

**Scripts.** `access-open-purge-destroys-anothers-table`

**Found by.** A model that tested rights.

**How it showed.** It committed after the table had been undropped, given away and dropped again.

**Cause.** The transaction recorded only the table's id.

**Fix.** A transaction notes each dropped table that it relies on. Any change to that table makes its COMMIT fail with 40001.

**Test.** `HistoryFollowsTableTest.aTransactionFailsIfItsDroppedTableHasChanged`.
