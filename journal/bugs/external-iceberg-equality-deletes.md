# Equality deletes removed the wrong rows for two kinds of key

**Scripts.** `external-iceberg-equality-deletes`

**Found by.** The review before the fixes began.

**How it showed.** Keys in nanoseconds deleted their neighbours. A key that only the partition gave deleted nothing once its column was excluded or
dropped.

**Cause.** Keys were compared in microseconds, and partition values were given only to the query's own columns.

**Fix.** A delete key now carries its data file's partition value, for files that do not store it. A key in nanoseconds is refused with 0A000, since
no type here can compare it.

**Test.** `IcebergReadTest.aDeleteKeyThatOnlyThePartitionGivesIsCompared` and `aDeleteKeyInNanosecondsIsRefused`
