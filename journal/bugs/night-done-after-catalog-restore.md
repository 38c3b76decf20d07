# After a restore of the catalog, a night stayed done despite a correction

**Scripts.** `night-done-after-catalog-restore`

**Found by.** A model that tested the operator's tools.

**How it showed.** The input had been corrected before the backup.

**Cause.** A restored catalog has the night's jobs but no history of tables, which was taken for no change.

**Fix.** A restored table's state matches no [receipt](../night-receipts.md), so it counts as changed by somebody else. A night from before the restore is stale, until `--ignore-changes` or `--rerun` says what is meant.

**Test.** The script. It wants the night mended, and not only refused, so it is still an expected failure.
