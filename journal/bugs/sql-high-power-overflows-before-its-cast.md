# A high power overflowed although the query wanted a DOUBLE

**Scripts.** `sql-numeric-refusals-remain` has what is left.

**Found by.** [A review of the last fixes to SQL](sql-last-review.md).

**How it showed.** Since [high powers are exact](sql-last-digits-differ.md), `power(id + 0.5, 40)::float8` failed with 22003. It had worked before.

**Cause.** The power is a DECIMAL(38,16) before it is converted.

**Fix.** Where it is converted to a floating-point number, one from about 1e21 on is computed as a DOUBLE. [Two refusals that this caused](sql-high-power-cast-is-refused.md) are fixed too.

**Test.** The last query of `spread` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** One from 1e22 on that stays a NUMERIC still fails; before, it had wrong digits from the 17th on.
