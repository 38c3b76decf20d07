# What a new hunt in SQL tried and found

**Attacked**, on real clusters beside PostgreSQL 15 and the release before, with about 40,000 generated and 500 written statements:

- Random expressions of CHAR(n), VARCHAR, plain NUMERIC, REAL, intervals, TIMESTAMPTZ, UUID and jsonb, in filters, joins, USING, subqueries, set operations, windows, grouping sets, WITH and CREATE TABLE AS.
  The tables were small, had hash and range layouts and subpartitions on those types, and were read in two zones.
- Pruning, DELETE, UPDATE and MERGE under 38 expressions of subpartitions, with second layouts, while the zone changed between statements. No row was skipped or dropped wrongly.
- Sums, averages and deviations of products and quotients, which are `ROUNDED_MULTIPLY` and `ROUNDED_DIVIDE`, and `abs`. The functions of numbers with 37 edge values, as constants and on workers.
- 72 joins and subqueries between keys of different types, over a hashed and sorted table of 200,000 rows.
- COPY in and out, DEFAULT, ALTER TABLE, ordered subqueries and views, PREPARE, and parameters in text and binary through psycopg 3.
- Tables, subpartitions, views and second layouts that the release before had made, at cluster version 4 and after the upgrade was finalized.

Nothing ended in XX000.

**Not attacked:** spills; views for a user who may not read their tables; edge values of the functions of text and time, which [the second review](sql-second-review.md) had tried. [A later hunt](functions-hunt.md) took the first and the last.

**Found and fixed.**

- [DROP SUBPARTITION of the wrong rows, or of none](sql-drop-subpartition-takes-other-rows.md).
- [Products that were rounded to a few places, or to 0](sql-product-of-few-places-vanishes.md).
- [The types of USING, NULLIF, lists, arrays and CHAR parameters](sql-operands-keep-their-type.md), and [of computed values](sql-computed-value-forgets-its-type.md).

**Fixed later**, but for some casts of huge DOUBLEs: [three rare forms](sql-rare-types-differ.md).

**Other values that were left**, since SQL leaves them open: which of two equal CHARs `greatest` and `least` give, how a sum of distinct INTERVALs is divided into days and hours
if two of them are equal, and trailing zeros. Where grouping sets have a constant or a subquery for a key, PostgreSQL 15 is itself at fault.
