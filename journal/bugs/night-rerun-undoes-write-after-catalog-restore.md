# After a restore of the catalog, a rerun removed another session's row

**Scripts.** `night-rerun-undoes-write-after-catalog-restore`

**Found by.** A model that tested the operator's tools.

**How it showed.** The row had been added before the backup.

**Cause.** A restored catalog has the night's jobs but no history of tables, which was taken for no change.

**Fix.** A restored table's state matches no [receipt](../night-receipts.md), so it counts as changed by somebody else. A night from before the restore is stale, until `--ignore-changes` or `--rerun` says what is meant.

**Test.** The script stays in `scripts/bugs`, because it needs a restored catalog.
