# What a new hunt in functions tried and found

**Attacked**, on a real cluster beside PostgreSQL 15:

- 294 forms of the functions, operators and casts of text, patterns, time, bytes, JSON, arrays and rows. Each got up to 350 combinations of edge values over stored columns, and up to 120 as constants:
  empty, NULL, negative, huge, beyond ASCII, BC, ends of months and changes of clocks. Those of time ran in three zones, and all of them also in queries of pg_catalog. Of the combinations that PostgreSQL refuses, only a sample of each form were tried.
- 2,300 generated aggregates and windows of every type, with DISTINCT, FILTER, WITHIN GROUP and frames with extreme offsets.
- 350 written queries, with DISTINCT ON, LATERAL, WITH, series, limits, row comparisons and names in ORDER BY, and 86 forms of MERGE, UPDATE, DELETE and INSERT.
- 27 sorts, windows, groupings, joins and set operations over 900,000 rows with NaN, -0.0, CHAR(n) and intervals, of which 24 spilled. PostgreSQL did not finish three of them.

Nothing ended in XX000. WITH RECURSIVE, WITH TIES, RETURNING, ON CONFLICT and `infinity` are refused.

**Found and fixed.** [A REAL beside a wide literal](sql-wide-literal-widens-real.md), [more keys that grouping sets took for one](sql-rare-types-differ.md), and [four forms at the edge](sql-edge-arguments-differ.md).

**Left.**

- Some statements that PostgreSQL refuses get a value. Each was tried again, and only that of [`generate_series` in a CASE](sql-series-in-a-choice-multiplies-rows.md) misled; it is refused now. The others are cleared:
  - `min` and `max` of UUID and BYTEA go by the order of ORDER BY.
  - The hour of a DATE is 0, as `date_part` gives it in PostgreSQL too.
  - `regexp_like` with the flag `g` is true if there is any match, which the flag cannot change.
  - JSON with `\u0000` or half a surrogate gives its other parts, and that part still escaped. Reading that part as text fails, and such a key is not taken for another.
  - A product of more than 2^31 months keeps its true length and does not wrap round. Adding it to a timestamp fails.
  - A frame that reaches beyond the range of timestamps has all the rows on that side.
- [Trailing zeros](sql-trailing-zeros-differ.md) also differ in a series of DECIMALs, and [the last digits of a quotient](sql-last-digits-differ.md) can move a row across the edge of a RANGE.
- PostgreSQL 15 is itself at fault in `corr` of numbers such as 1e100, where it overflows to 0.
