# string_agg over a window filled the heap

**Scripts.** `job-window-string-agg-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** Results of 13 KB for each of 20,000 rows ran every worker out of heap.

**Cause.** A slice of output was sized by the longest input text, which does not bound what string_agg returns.

**Fix.** A slice also ends when the frames of its rows together could pass the size of a batch.

**Test.** `WindowTest.theResultsOfStringAggComeInBatchesOfBoundedBytes`.
