# Other engines missed rows that an INSERT wrote under a truncation of integers to more than 2^30

**Scripts.** None. It is a sibling of [the skipped files](external-iceberg-wide-truncation-skips-files.md).

**Found by.** [A review of that fix](external-last-review.md), by reading.

**How it showed.** Under `truncate(2000000000, i)`, three rows went into one file. Iceberg's library then planned no file for `i = 200000000` or `i = 1999999999`.

**Cause.** The rows were grouped as the format defines it. The library's arithmetic wraps around, and gives these rows three different partitions.

**Fix.** Such a table is refused for writing (0A000), like others whose partitions Stowage cannot write. No partition is right for both the library and an engine that follows the format. It can still be read.

**Test.** `IcebergReadTest.integersAreWrittenOnlyUnderATruncationWithWhichTheLibraryFindsThem`.

**Changed test.** `norDoesAnyBoundIfTheWidthOfAPartitionOverflows` filled its table by such an INSERT. It now adds a file with the same rows and the same partition through the library. Its checks are unchanged.

**Cost.** The refusal.
