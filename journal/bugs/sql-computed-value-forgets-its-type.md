# A deviation under COALESCE rounded halves down, and max of a CHAR(n) limited later writes

**Scripts.** None; [a hunt](sql-hunt.md) found them.

**Found by.** [A hunt in SQL](sql-hunt.md).

**How it showed, cause and fix.**

- `round(coalesce(stddev_pop(x), 0))` was 0 for a deviation of 0.5. A DOUBLE that is a NUMERIC in PostgreSQL rounds half away from zero, but COALESCE, CASE, UNION, `ceil` and the like forgot that it is one. They now pass it on, and so does a column that CREATE TABLE AS makes of it.
- A column that CREATE TABLE AS made of `max(code)` or `lag(code)` was a CHAR(n), so a longer value failed with 22001 and a shorter one was padded. The release before took both as they were. As in PostgreSQL, it now has no length.
- A CHAR(n) lost its padding in a cast to BYTEA or json.
- `trunc(x::numeric, 2)` failed with 22003 for a DOUBLE below 1e-6, which the release before answered. The digits that the cast cannot keep do not matter there, so it no longer checks them.

**Test.** `numeric.sql` and `char.sql`, beside PostgreSQL.

**Cost.** `Field.rounded` of cluster version 5 now also marks such a DOUBLE column; an Iceberg table does not record that. A join on such a CHAR without a length trims its keys, and so cannot use a layout on that column.
