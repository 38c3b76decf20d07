# Leads about stored files

**`ALTER TABLE COMPACT` is refused while one worker cannot write.** [Fixed](replica-commit-retries-same-spare.md) where another machine can take the
third copy. With only three machines it is still refused, since a compaction must not leave rows on fewer machines than they were on.

**Two queries failed with 58P01 while 2 of 8 workers were paused.** It was not reproduced. A deletion vector is published at two copies like any file, so
pausing just those two for longer than a job waits may fail a query, which the guarantees allow. No row is lost or wrong. What could keep a vector at two
copies, or apart from its file, is [fixed](replica-rebalance-parts-file-from-vector.md).

**600,000 rows in 3,000 partitions became 13,080 files, since `OutputFileLimits` counts partitions.** Cleared. Wide rows are written in several runs when
memory is short, and the rows are right. The harm would be a commit or a table that is too long for one message. Both are now sent in pages
([commits](replica-commit-outgrows-log-entry.md), [tables](replica-table-outgrows-its-manifest.md)), and the catalog refuses what it has no memory for.
