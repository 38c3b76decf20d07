# Queries of the catalogs accepted ungrouped columns

**Scripts.** `sql-catalog-queries-differ`

**Found by.** The review before the fixes began.

**How it showed.** A forgotten GROUP BY paired one table's name with all tables' count. `0.1::real = 0.1` was true.

**Cause.** Nothing checked the columns. Comparisons unified their operands as CASE does.

**Fix.** `GroupingCheck` refuses such a column with 42803, unless its table's `oid` is grouped. A REAL and another number meet as DOUBLEs.

**Test.** `SessionStatementsTest`.
