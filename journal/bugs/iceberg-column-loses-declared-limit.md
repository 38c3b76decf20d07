# An Iceberg column lost its declared limit

**Scripts.** `iceberg-column-loses-declared-limit`

**Found by.** A model that tested external files.

**How it showed.** A VARCHAR(3) took six letters, and a NUMERIC(5, -2) was not rounded.

**Cause.** Neither type was in the column's comment.

**Fix.** VARCHAR(n) is. A NUMERIC(p, s) that Iceberg lacks is refused.

**Test.** `IcebergWriteTest.aDeclaredLimitIsKeptOrRefused`.
