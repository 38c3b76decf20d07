# CREATE TABLE AS refused a computed DECIMAL of more than 22 whole digits, and round(sum(x::numeric), 12) a tiny DOUBLE

**Scripts.** `sql-spare-places-refuse`

**Found by.** [A review of the fixes to SQL](sql-review.md). Until then it had only been listed as a difference.

**How it showed.** `CREATE TABLE u AS SELECT sum(n) * 10000.0` failed with 22003 for a BIGINT of 9e18. So did the rounded sum of 3.33e-10, whose digits need 24 places.

**Cause.** A new column took 16 places unless a table already held a huge DECIMAL. Only a `round` directly around `x::numeric` lifted the check that no digit is lost.

**Fix.** [The estimate of a column's magnitude](sql-huge-column-takes-spare-places.md) also sees products and sums of smaller numbers. `RoundedDecimals` lifts the check through
sums, averages, extremes, CASE and arithmetic, as far as the digits after the 20th place cannot reach those that are kept.

**Test.** `parcel_totals`, `parcel_squares` and `shares` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`. `SessionStatementsTest` checks that the sum still fails where it is not rounded.

**Cost.** An aggregate of `x::numeric` that is not rounded is computed twice. Still clear errors: such a sum that is rounded only in an outer query or over a window,
and a new column of more than 22 or 28 whole digits whose size comes from files, of which no bounds are known.
