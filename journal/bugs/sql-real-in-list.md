# IN with a REAL compared DOUBLEs

**Scripts.** `sql-real-in-list`

**Found by.** The review before the fixes began.

**How it showed.** `weight NOT IN (0.1, 0.2)` deleted every row.

**Cause.** Each candidate was typed on its own.

**Fix.** `TypeCoercion.inList` gives two or more constants one type with the left side, as PostgreSQL does. `= ANY (ARRAY[...])` does not, there or
here. `nullif` widens for a REAL too.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
