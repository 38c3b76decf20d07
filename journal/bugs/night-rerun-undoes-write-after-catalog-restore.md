# After a restore of the catalog, a rerun removed another session's row

**Scripts.** `night-rerun-undoes-write-after-catalog-restore`

**Found by.** A model that tested the operator's tools.

**How it showed.** The row had been added before the backup.

**Cause.** A restored catalog has the night's jobs but no history of tables, which was taken for no change.

**Fix.** A restored table [keeps its state](night-done-after-catalog-restore.md), so the write shows as a gap in the chain of [receipts](../night-receipts.md).

**Test.** The script stays in `scripts/bugs`, because it needs a restored catalog.
