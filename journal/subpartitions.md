# Subpartitions

**Problem.** A table could be hashed by id or skipped by day, but not both, and one day could not be replaced alone. The options were reasoned, and none was measured.

**Where the value lives.** Making it part of the routing would have changed every rule about co-partitioning. It is an attribute of a file instead. A partition
already was several sorted runs that scans merge, so the optimizer and its checker needed no new property. Files are skipped when tasks are planned, from the pinned
manifest. Commit refuses a file without a value in a table that needs one, so a write that forgot the expression cannot make a scan skip its rows.

**Skipping by the column.** Users filter on `at`, and not on `at::date`. Keeping each file's minimum and maximum in the catalog would work for any expression, at two more
values for each file. We project the filter through the expression, as Iceberg does, which costs no memory but needs a list of the functions that never fall. The same
projection, taken from the other side of each bound, tells DELETE which files it may drop unread.

**Many values in one write.**

| Option | Cost |
|---|---|
| An open file for each value | Memory and open files grow with the values, and row groups shrink |
| Close the oldest file when there are too many | Rows sorted by id meet all days in turn, so files get a few rows each |
| Always sort by value first | The daily load and every compaction would sort for nothing |
| **Stream the first 32 values, and sort the rest** | Bounded memory, one file for each value, and no sort for a day or a month |

**What is left.** A year of days makes 365 runs in each partition, and an ordered scan merges at most 64 at once. We have not measured what that costs a join.
The cost model does not know that files will be skipped, and EXPLAIN does not show it. No system table lists the subpartitions.
