# Files were still rounded on their way into a NUMERIC without a scale

**Scripts.** None; a sibling of `sql-plain-numeric-drops-digits`.

**Found by.** [A review of the fixes to SQL](sql-review.md).

**How it showed.** `import --append` stored 0.123456789012345678 as 0.1234567890123457. So did `read_csv` and `read_parquet` with `types => 'x NUMERIC'`.

**Cause.** The readers knew only the column's DECIMAL type, and cast to it before the write could check anything.

**Fix.** An `ExternalColumn` can be `unrounded`. A plain NUMERIC is, and `import --append` names the columns that the catalogs show as `numeric`. They now show
a column without a scale so, as PostgreSQL does, and no longer as `numeric(38,16)`.

**Test.** `SqlClientsTest.importDoesNotRoundANumericWithoutAScale`.

**Cost.** The field `ExternalColumn.unrounded` in plans, and one query of the catalogs for each `import --append`.
