# A small table's partitions multiply each time that it is replaced by a copy of itself

**Scripts.** `job-partitions-multiply`

**Found by.** [The promise check](../promise-check.md), with seed 401.

**How it showed.** The promise check's seed 401. A table of a few thousand rows went from 13 partitions to about 300 in one `CREATE OR REPLACE TABLE lb AS SELECT ... FROM lb`. Each later write added up to 300 files,
and [an UPDATE then took the workers down](job-update-of-many-files-fills-heap.md). In the script, 6 partitions became 36, 339 and 1,739. 9b87dbd5 does the same.

**Cause.** `AdaptivePlanRunner.contents` gives a table without a declared layout one partition for each task that wrote it. `TaskPlanner.byHolder` cuts a partition into several tasks wherever its files
have no common holder, which after a few INSERTs is nearly at each file.

**Fix.** `UndeclaredPartitions` lets neighbouring tasks of a scan share a partition, so that a table gets at most two for each slice, or one for every 262,144 rows if that is more.
Tasks that may be writing the parts of an ORDER BY keep their own. The copy still has a file for each task; those of one partition can be merged where a worker holds them.

**Test.** `UndeclaredPartitionsTest`, which fails without the fix. The script held, and was removed.
The layout fuzzer's stand-in for the committer then failed, because it took each file's whole description from the workers, who know it by its task's partition.
It now takes only the holders, as `OutputCommitter` does. Its seeds and checks are the same.
