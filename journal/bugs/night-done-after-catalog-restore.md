# After a restore of the catalog, a night stayed done despite a correction

**Scripts.** `night-done-after-catalog-restore`

**Found by.** A model that tested the operator's tools.

**How it showed.** The input had been corrected before the backup.

**Cause.** A restored catalog has the night's jobs but no history of tables, which was taken for no change.

**Fix.** At first a restored table's state matched no [receipt](../night-receipts.md), so the night was stale. Now a backup keeps, for each table, the job that last changed its rows, and the restored history starts from that. States are the same as before the backup, which is about 30 bytes a table larger.

**Test.** `BackupAndRestoreTest.aRestoredTableKeepsTheStateThatReceiptsName`, and the script.
