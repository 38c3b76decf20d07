# A write of many partitions, sorted by a long text, filled the heap

**Scripts.** `job-sorted-write-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** 5,000 partitions sorted by texts of 192 KB ran every worker out of heap.

**Cause.** Each open file keeps its last sort key, which was not counted.

**Fix.** It counts as memory that only finishing the file frees.

**Test.** `TableWriterTest.theLastSortKeyOfEachOpenFileCountsAsMemory`.

**Cost.** Such a write makes more files.
