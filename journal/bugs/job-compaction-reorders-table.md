# Compaction changed the order of a table made with ORDER BY

**Scripts.** `job-compaction-reorders-table`

**Found by.** The review before the fixes began.

**How it showed.** One worker lacked the deletion vector of the first of two files. That file was purged alone, and its replacement went to the end.

**Cause.** `CompactionFileSelector` divided what one task had written by the holders of each file. It also set aside single files that could not be replaced.

**Fix.** The files of one task always belong to one run, which only a worker that can read all of them may merge. An ordered write has one task for each
partition.

**Test.** `CompactionFileSelectorTest`.

**Cost.** A run is not compacted while no worker has all its files. Repair ends that.
