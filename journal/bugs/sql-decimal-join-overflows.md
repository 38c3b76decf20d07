# A join of DECIMALs of very different scales overflowed

**Scripts.** `sql-decimal-join-overflows`

**Found by.** The review before the fixes began.

**How it showed.** 22003 for a value that equals nothing.

**Cause.** Both keys were cast to the larger scale.

**Fix.** A value that does not fit gets the key 0, and a condition keeps it from matching.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** Such a join has a residual condition.
