# The output of a join that spills filled the heap of a worker with an idle core

**Scripts.** `job-output-of-spilled-join-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** A write that succeeded with one core ran out of heap with two.

**Cause.** `AsyncTaskOutputWriter` collected batches that kept whole hash tables alive.

**Fix.** It compacts a batch that retains more than a megabyte.

**Test.** `KeptBatchesTest.neitherDoesAnOutputThatWaitsForAnIdleCore`.

**Cost.** Such a batch is gathered by the task's own thread, and no longer by the idle core.
