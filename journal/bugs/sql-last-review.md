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

The zone `UT` in a timestamp is refused, though PostgreSQL knows it.
