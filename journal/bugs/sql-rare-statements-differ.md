# Three rare statements end otherwise than in PostgreSQL

**Scripts.** `sql-rare-statements-differ`, which is open. [A review](sql-last-review.md) found them. None gives a wrong value, and there was no time to try a fix.

**How it showed.** A view of `1.5` cannot be replaced by one of `12.125` (42P16), as in the release before. Grouping sets refuse `x` beside `x::float8` if the DOUBLE `x` holds huge values.
`DROP TABLE IF EXISTS t, pg_type` drops `t`, where PostgreSQL refuses the whole statement.

**Cause.** Not confirmed. A constant's DECIMAL has just its digits, and a view's columns must keep their types. The [refusal of two keys with one value](sql-rare-types-differ.md) sees a type that the statistics have refined.
A list of tables to drop looks its names up among the stored tables only.
