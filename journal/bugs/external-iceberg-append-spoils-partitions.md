# An INSERT into an Iceberg table made other rows vanish, after a column that once partitioned it was dropped

**Scripts.** None; `IcebergEvolutionTest` found it.

**Found by.** [A hunt in external files](external-hunt.md), with `IcebergEvolutionTest`.

**How it showed.** A table has equality deletes in some partitions. Another engine removes the partition field and drops its column. After the next INSERT, rows of other partitions with the same keys are gone.

**Cause.** An append merges the manifests of older specs. The library has no type for a dropped column's partition values, and writes them as NULL. Partitions that differed only in them become one, in the table's own metadata.

**Fix.** An append merges no manifests in a table that has such a spec. That is checked again when the commit is repeated on a newer table.

**Test.** `IcebergReadTest.deletesStayInTheirPartitionAfterItsColumnIsDropped`, and seed 14 of `IcebergEvolutionTest`.

**Cost.** Such a table gains a manifest with each INSERT, until its old specs are expired.
