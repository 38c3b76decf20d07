# An ordered table was read out of order after a split and the drop of its last key

**Scripts.** `job-drop-column-reorders-table`

**Found by.** A tester of tables and transactions.

**How it showed.** A table was made with `ORDER BY day, id`, and partitioned by ranges of both. After SPLIT PARTITION and DROP COLUMN id, a stretch of days came in the wrong place. Either statement alone kept the order.

**Cause.** A table that loses a partition key is unpartitioned, and keeps its files. Each file got its partition from the bounds that its own attempt had written in. Those differ before and after a split, so the numbers no longer followed the ranges.

**Fix.** Such a table remembers its last ranges for as long as it has files from that time (`TableVersion.formerCuts`), and all of them are numbered by those.

**Test.** `OrderedTableReadsTest.aTableThatWasSplitStaysInOrderWithoutItsLastPartitionKey`, which fails without the fix. It goes on through a DELETE, a second layout, a compaction, a rename and a snapshot. The script held, and was removed.

**Cost.** Format: `former_cuts` in the catalog's snapshot, in version 5. Members of the old release must number the files alike, so a key that is dropped before the upgrade is finalized has the old effect.
