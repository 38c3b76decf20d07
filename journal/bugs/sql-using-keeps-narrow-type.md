# A column merged by USING kept one side's type

**Scripts.** `sql-using-keeps-narrow-type`

**Found by.** The review before the fixes began.

**How it showed.** `k / 2` truncated after a left join of an INTEGER with a DECIMAL.

**Cause.** The kept side was copied without a cast.

**Fix.** It is cast to the common type. [Two integers followed later](sql-using-keeps-narrow-integer.md).

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
