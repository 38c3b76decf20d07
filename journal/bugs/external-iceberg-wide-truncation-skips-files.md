# Files were skipped in an Iceberg table whose integers are truncated to more than a billion

**Scripts.** None. It is a sibling of [the extreme bounds](external-iceberg-extreme-bound-skips-files.md).

**Found by.** [A review of the fixes of publishing](external-last-review.md).

**How it showed.** Under `truncate(2000000000, i)`, `WHERE i = 200000000` found no row, and ranges missed some.

**Cause.** The library adds the width to a remainder as integers. That wraps around for ordinary values, once the width is above 2^30.

**Fix.** No file is skipped by a constant for such a column.

**Test.** `IcebergReadTest.norDoesAnyBoundIfTheWidthOfAPartitionOverflows`.
