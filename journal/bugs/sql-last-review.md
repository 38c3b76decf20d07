# What an independent review of the last fixes tried and found

**Attacked**, on a real cluster beside PostgreSQL 15, with about 400 statements:

- Products whose scale depends on the statistics: prepared statements in SQL, and in text and binary through psycopg 3, views, an open cursor, a transaction, subpartitions, and CREATE TABLE AS with later writes,
  while large rows came and went. No value was rounded silently, and each description had the scale of its rows.
- Tiny products and quotients beside constants and inside `round`, `trunc` and casts, with negative and NULL values, and as the expressions of subpartitions. No row was pruned wrongly.
- High powers and logarithms.
- The order of 39 jsonb values in ORDER BY, DISTINCT, DISTINCT ON, groups, windows, joins, subqueries, `greatest` and `string_agg`, and as the key of layouts.
- RANGE frames of days across both changes of the clocks, in two zones, also through a view and a prepared statement.
- Casts to `oid` and `"char"`, fractions of intervals, MSK and other abbreviations; `pg_catalog` and the search path.
- With a few statements each: `Field.rounded` in Iceberg tables and at cluster version 4; USING, NULLIF, lists and arrays across the types of text; DROP SUBPARTITION of a CHAR(n), a NUMERIC and a jsonb; stored deviations and computed CHARs.

**Only read:** `MagnitudeEstimator` for views. **Not tried:** a takeover while the statistics change, and CHAR parameters.

**Changed tests.** The two refusals that left `errors.txt` are answers now, which agree with PostgreSQL's. `sql-last-digits-differ` swapped two cases that hold for two that do not, and so shows what is left.
The attempt at [trailing zeros](sql-trailing-zeros-differ.md) is a true one: it is the code that shows a plain NUMERIC today.

**Found and fixed.**

- Caused by the fixes: [a view that could not be replaced](sql-view-cannot-be-replaced-after-growth.md), and [a high power that is cast to DOUBLE](sql-high-power-overflows-before-its-cast.md).
- Older: [a stored jsonb](sql-stored-jsonb-is-text.md), [a rounded variance](sql-rounded-variance-has-wrong-digits.md), and [DROP TABLE pg_class](sql-drop-of-catalog-table-loses-races.md).

**Open**, as new cases of open scripts.

- `sql-numeric-refusals-remain`: two fixes traded one fault for a refusal. A high power fails from 1e22 on, where it had wrong last digits.
  A product fails for a factor with many places if the table's greatest value needs the whole digits, even if the query leaves that row out or it has been deleted; before, it failed only if that row was read.
- `sql-last-digits-differ`: a quotient of two NUMERIC(30,0) has ten places, so 0.0099999999999999 equals 0.01.
- `sql-old-and-iceberg-columns-round`: a jsonb that was stored before cluster version 5, or in an Iceberg table, is still a TEXT.

## A review of these fixes in turn

**Attacked**, on a real cluster beside PostgreSQL 15, with about 300 statements, and 26 conditions with a parameter of five declared types:

- A stored jsonb as a hash, range, sort and subpartition key, in joins with itself and with TEXT, and under INSERT, COPY, UPDATE, MERGE and DEFAULT. With a few statements, also in Iceberg and at cluster version 4. No row was lost or pruned wrongly.
- Exact variances of eight types at their limits, with NULL and single rows, DISTINCT, FILTER, CUBE, sliding windows, subqueries, and 400,000 rows in 100,000 groups.
- High powers, replaced views, and DROP of the tables of `pg_catalog`.
- [The later fixes](sql-rare-types-differ.md) of grouping sets, TEXT parameters and huge DOUBLEs. Qualified names, aliases, positions, USING, case and parentheses are not refused as keys.

**Not tried:** a variance that spills, and a takeover with a TEXT parameter.

**Tests.** The tests of the five fixes above, of [the hunt](sql-hunt.md) and of [the later hunt](functions-hunt.md) were run without their fixes, and each fix had one that failed.
Those of the view, the high power and the later hunt ran with the fix taken back, and the others on 1bc94d07. The test of CHAR parameters in `PgCatalogTest` does not compile there.
The narrowed `sql-rare-types-differ` was only read. Its three former checks are in tests, one of them as a refusal, and its new ones show what is left.

**Found and fixed.**

- Caused by the fixes: [a high power that is tiny or a key](sql-high-power-cast-is-refused.md), and [a parameter in COALESCE beside a CHAR](sql-parameter-is-typed-at-each-use.md).
- Older: [the zones UT and ZULU](sql-zones-ut-and-zulu-are-refused.md), and [a jsonb with places as an integer](sql-jsonb-with-places-is-no-integer.md).

**Open.** `sql-parameter-is-typed-at-each-use` was new, and has been fixed since. `sql-numeric-refusals-remain` has a new case: a variance that is rounded to more than 38 digits fails, where the release before gave a DOUBLE.

**Seen**, and [fixed since](sql-rare-statements-differ.md):

- A view of `1.5` cannot be replaced by one of `12.125` (42P16), as in the release before.
- `DROP TABLE IF EXISTS t, pg_type` drops `t` and passes over `pg_type`, where PostgreSQL refuses the whole statement.
- Grouping sets refuse `x` beside `x::float8` if the DOUBLE `x` holds huge values. The square of such an `x::numeric` kept only 14 places, a form of `sql-last-digits-differ`.
