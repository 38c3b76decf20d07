# Values of a table reached the reader of a view in plans and range bounds

**Scripts.** `access-view-stored-values`

**Found by.** The review before the fixes began.

**How it showed.** EXPLAIN printed the keys that a second layout omits. CREATE TABLE AS from a view of ten rows inherited the range bounds of the whole table, which its owner then read in `system.tables`.

**Cause.** EXPLAIN needed only the rights of running the statement, and a write recorded whichever scheme its plan delivered.

**Fix.** [Such plans are no longer shown](access-view-rows.md). A job that reads a table only through a view records no range bounds but those that it sampled from its own output (`OptimizerSettings.inheritBounds`). Nor does it exchange other rows by the hidden bounds: a reader could join her own guesses to the view, and see from the partitions of the result between which of them a bound lies.

**Test.** `HiddenRowsTest.onlyAReaderOfTheTablesSeesThePlan`, `theReadersOwnRowsAreNotDividedAtHiddenBounds` and `aTableMadeFromAViewHasNoBoundsOfHiddenRows`.

**Cost.** Such a table is unpartitioned where it would have had the range layout. It keeps its order, and hash layouts are still inherited. In such a job, a range layout serves what needs no exchange at all; where one side of a join would have moved to the other's ranges, both move, or one is broadcast.
