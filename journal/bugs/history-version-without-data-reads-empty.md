# A materialized view's earlier version WITH NO DATA read as empty

**Found by.** A model that tested backups and history, from the code.

**How it showed.** AS OF gave no rows, and CLONE an empty table.

**Cause.** Only the present definition said whether it was populated.

**Fix.** A kept version records that. An empty one without the record fails with 55000.

**Cost.** A version that cluster version 6 has kept is refused even if its query really gave no rows.

**Test.** `TableHistoryTest.anEarlierVersionWithoutDataDiffersFromAnEmptyOne`.
