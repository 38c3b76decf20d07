# An Iceberg table could not be bucketed by `k` if it had a column `k_bucket`

**Scripts.** None; [the hunt](external-hunt.md) found it.

**Found by.** [A hunt in external files](external-hunt.md).

**How it showed.** CREATE TABLE failed with 58030, as if the catalog could not be reached.

**Cause.** That is the library's default name for the partition field, which must not be a column's.

**Fix.** Underscores are added until the name is free.

**Test.** `IcebergWriteTest.aColumnMayHaveTheUsualNameOfTheBuckets`
