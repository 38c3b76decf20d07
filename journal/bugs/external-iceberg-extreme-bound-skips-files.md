# A condition with a constant at the end of its type's range skipped all files of an Iceberg table

**Scripts.** None; [the hunt](external-hunt.md) found it.

**Found by.** [A hunt in external files](external-hunt.md).

**How it showed.** In a table partitioned by `truncate(10, i)`, `WHERE i >= -2147483648` gave no rows. So did the like for BIGINT, and `at < '294000-01-01'` under `hour(at)`.
A row with such a time was confirmed, and then missed by `at > '10000-01-01'`.

**Cause.** Iceberg's library turns the constant into a partition value, with arithmetic that wraps around.

**Fix.** Such a constant skips nothing. An INSERT of a time whose hour has no partition fails with 22008, as that of such a number did already with 22003.

**Test.** `IcebergReadTest.aBoundAtTheEndOfItsRangeSkipsNoPartition`
