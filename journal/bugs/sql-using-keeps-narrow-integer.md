# USING merged an INTEGER and a BIGINT into an INTEGER

**Scripts.** None. It is a sibling of [`sql-using-keeps-narrow-type`](sql-using-keeps-narrow-type.md), and was a listed difference.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** After a left join, `sum(k) / 2` lost its half, `k << 31` was negative, and `k + 2` could overflow. `SELECT k ... GROUP BY a.k` was refused.

**Cause.** The kept side was copied without a cast, for fear of hiding its layout.

**Fix.** The merged column is the cast of that side's column. The optimizer sees through a cast between integers, so the layout is still used.

**Test.** `names.sql` of `ScriptsAgreeWithPostgresTest`. One case each of `plans.txt` and `subqueries.txt` expected the narrow type, and now expects PostgreSQL's.
