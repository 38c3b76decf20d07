# The limit on a job's files counted partitions

**Scripts.** None; this was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** 600,000 rows of 101 columns in 3,000 partitions became 13,080 files, and nothing bounded that number.

**Cause.** A writer that is short of memory ends files early. `OutputFileLimits` counted each partition and subpartition once, and only for subpartitioned
tables.

**Fix.** The limit of about 100,000 files counts every file of every write. Wide rows in many partitions still make several files for each.

**Test.** `TableWriterTest.furtherFilesOfOnePartitionCountTowardsTheLimit`.

**Cost.** A write that would pass the limit fails with 54000.
