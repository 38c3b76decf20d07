# `count(DISTINCT t)` in a view or function missed added columns

**Found by.** A model that tested the fixes of keys and functions.

**How it showed.** After ADD COLUMN, rows that differed only in the new column counted as one.

**Cause.** The count used the columns that the table had at first. In a function, that came with [the fix of its star](sql-star-in-function-takes-added-columns.md).

**Fix.** It counts the whole row.

**Test.** `stored-sql.sql`, against PostgreSQL.
