# A computed DECIMAL column could no longer count days or months

**Scripts.** None. [The second review](sql-second-review.md) found it. [The fix to CREATE TABLE AS](sql-ctas-rounds-later-writes.md) had caused it.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** With a column that a query had made of `extract` or of a sum, `(n || ' days')::interval` failed with 42804 and `n * INTERVAL '1 month'` with 0A000. Both had worked.

**Cause.** Such a column now has spare places. So its text is no longer a plain cast, and its type no longer says that it is whole.

**Fix.** `OpenScaleDecimals.numberIn` recognizes that text. As a factor of months the column is converted to an integer, which fails with 22003 for a fraction.

**Test.** `untyped.sql` of `ScriptsAgreeWithPostgresTest`.
