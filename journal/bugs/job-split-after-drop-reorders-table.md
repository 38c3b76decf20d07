# An ordered table was read out of order after the drop of its last key and then a split

**Scripts.** `job-split-after-drop-reorders-table`

**Found by.** A tester who tried to break the fix for [the opposite sequence](job-drop-column-reorders-table.md).

**How it showed.** A table was made with `ORDER BY day, id`, in four ranges of both. After DROP COLUMN id and SPLIT PARTITION 0, half of the first days came last.

**Cause.** Without its key the table is unpartitioned, and is in order only by the numbers of its partitions. A split deals the rows of such a partition into two halves, and makes the second the last partition.

**Fix.** The layout cannot tell this table from one that was declared `UNPARTITIONED SORTED BY`, so the split looks at the rows of a table whose columns have ever been changed. If the first partition ends before the last begins, it rewrites the table
into ranges of its sort keys, as it does for one sorted partition. That needs nothing new in the catalog, and so also serves tables that lost their key earlier.

**Test.** `SplitPartitionStatementTest.aTableThatHasLostAPartitionKeyIsStillReadInOrder`.

**Cost.** Such a split also reads the keys of two partitions, and rewrites all of the table if it is in order, also if it was declared unpartitioned.

**Since.** That guess was deleted when [tables recorded their order](../table-order.md). Such a partition is cut by its rows' positions, like any unpartitioned one.
