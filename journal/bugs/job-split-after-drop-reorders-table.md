# An ordered table is read out of order after the drop of its last key and then a split

**Scripts.** `job-split-after-drop-reorders-table`

**Found by.** A tester who tried to break the fix for [the opposite sequence](job-drop-column-reorders-table.md).

**How it showed.** A table was made with `ORDER BY day, id`, in four ranges of both. After DROP COLUMN id and SPLIT PARTITION 0, half of the first days came last.

**Cause.** Without its key the table is unpartitioned, and is in order only by the numbers of its partitions. A split deals the rows of such a partition into two halves, and makes the second the last partition.

**Fix.** None yet, and none was tried, for lack of time. The planner cannot tell this table from one that was declared `UNPARTITIONED SORTED BY`, whose split is documented to rewrite only one partition.
The catalog could tell it of `TableVersion.formerCuts`, if it kept them beyond a compaction. The split could then rewrite the table into ranges of its remaining sort keys, as it does for one sorted partition.

**Test.** The script, which is expected to fail.
