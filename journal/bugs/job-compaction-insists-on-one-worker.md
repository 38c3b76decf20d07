# COMPACT failed or hung while one worker had a fault, although every file had other holders

**Scripts.** `job-compaction-insists-on-one-worker`

**Found by.** [A review of the last fixes to storage](storage-last-review.md).

**How it showed.** Among changes under faults, a COMPACT of an unpartitioned table failed with 53000 while one worker could call no other. With two files that only one worker held both of,
it failed in the same way when that worker's disk was full, and was still running after 100 s when it hung.

**Cause.** Files are merged by the worker that holds most of them. No other may be able to take that task, and every attempt chose the same worker.

**Fix.** `CompactionFileSelector` passes over the workers that jobs have lately given up, wherever a file has another holder. An attempt ends if such a task hangs, as it does for the input of a COPY.
One that fails now also reports a worker that could call no others.

**Test.** The script, for both disks, and `CompactionFileSelectorTest.aWorkerThatJobsHaveGivenUpMergesOnlyWhatNoOtherCan`. The case of the cut links was not set up again.

**Cost.** For a minute or more after such a fault, COMPACT may leave more files. It still erases deleted rows.
