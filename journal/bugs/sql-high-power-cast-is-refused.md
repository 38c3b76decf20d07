# A high power that became a DOUBLE was refused if it was tiny, or a key of GROUP BY

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A second review of the last fixes to SQL](sql-last-review.md#a-review-of-these-fixes-in-turn).

**How it showed.** `power(rate, 200)::float8` failed with 22003, "underflow", for a rate of 0.01, where PostgreSQL gives 0.
`SELECT power(a, 6)::float8 ... GROUP BY power(a, 6)` failed with 42803, though the release before answered it.

**Cause.** [The fix of its overflow](sql-high-power-overflows-before-its-cast.md) computed every such power as a DOUBLE first, to learn its size. That expression reads the base, so it is not made of the key alone.

**Fix.** The base tells whether the power is large, so it is also computed only once. GROUP BY knows the casts of such a key, as it knows that of a truncated day to DATE.

**Test.** The two queries after "too small for a DOUBLE" in `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
