# A table made with ORDER BY was read out of order

**Scripts.** `job-ordered-table-read-out-of-order`

**Found by.** The review before the fixes began.

**How it showed.** A large partition that was written as two files came back as the first part of both, and then the second part of both.

**Cause.** `LargeScanSplitter` gave each task the same portion of every file.

**Fix.** Each task reads a consecutive stretch: some whole files, or a portion of one large file.

**Test.** `ParallelScanSplittingTest.aPartitionOfSeveralFilesIsReadInItsOrder`, and `scripts/fuzz-ordered-tables`, which `LayoutFuzzTest` runs briefly.

**Cost.** The tasks of a split scan can be less even, since a portion does not span files.
