# Fractions of an INTERVAL, and elements of a jsonb scalar, differed

**Scripts.** None. [The second review](sql-second-review.md) found them. The first was a listed difference.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** About one quotient of an INTERVAL in four was a microsecond off, and `(weight || ' days')::interval` of a REAL up to a millisecond.
`'"red"'::jsonb ->> 0` was NULL, where PostgreSQL takes a scalar for an array of itself.

**Cause.** The whole length was scaled exactly, while PostgreSQL scales days and time apart in DOUBLEs. The REAL was widened and not read from its text. jsonb used the operator of json.

**Fix.** `IntervalArithmetic.scaled` takes PostgreSQL's steps. jsonb has a function of its own.

**Test.** `untyped.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** Plans have the new function `JSONB_ELEMENT`. A fraction of an INTERVAL with days takes a few more operations for each row.
