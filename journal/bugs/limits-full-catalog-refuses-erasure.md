# A full catalog refused an erasure

**Scripts.** `limits-full-catalog-refuses-erasure`

**Found by.** A model that tested limits.

**How it showed.** COMPACT of a table that a stored join holds got 53400, and so did a TRUNCATE of three tables with definitions of 4 MB.

**Cause.** Emptying the join counted as growth. A TRUNCATE of several tables is a transaction, whose copies get only a reserve.

**Fix.** Replacing a layout by an empty one is always allowed. The reserve stays, since without it one user could fill the heap with copies.
But a copy now shares its list of fields with its table, and one copy of each is not charged for it. Whatever ends that sharing needs room for the list. Bounds, statistics and comments of copies still count in full.

**Test.** The script, and in `CatalogMemoryLimitTest`: `aFullCatalogLetsALayoutBeEmptied`, `aFullCatalogLetsOneTransactionTruncateAllTables` and `aTableThatStopsSharingItsColumnsWithACopyNeedsRoomForThem`.
