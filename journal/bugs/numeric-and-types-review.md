# An attempt to break NUMERIC, the new types and ALTER COLUMN TYPE

This review is by a model that wrote none of that code. It ran about 5,000 statements on real local clusters of three workers and on PostgreSQL 15, and compared their text.
Random scalar expressions are fuzzed already, so it went to layouts, upgrades and the ways in and out. It began at 9cd742a0, and **found no wrong answer and no lost row**.

## Found
| What | Cause | Outcome |
|---|---|---|
| A folder with one export for each night could not be read back (42804), and the error suggested TEXT. | A plain NUMERIC is written as a DECIMAL of 38 digits with the places that its values have, so one night's file had 2 places and the next had 20. Inference looked only for a DECIMAL that holds both. | Fixed: the column is a plain NUMERIC. `CopyToLocationTest` shows it. |
| `format_type` called a BPCHAR column `character`. A tool that copies a definition would make a CHAR(1) of it. | PostgreSQL tells a modifier of -1 from a NULL one. | Fixed. `stored-texts.sql` shows it. |
| An INSERT with too many places for an Iceberg column advised ALTER COLUMN TYPE, which only stored tables have. | One message serves both. | The message says so. |
| A DEFAULT of 7.555 was 7.6 after its column had been a NUMERIC(4, 1) for a while. | | Its author fixed it meanwhile, in a511274c. |
| INTERSECT of 1.5 and 1.50 shows 1.50, where PostgreSQL shows the left side's. | It follows the rule for groups. | Added to the manual. |
| A stored join is refused between a plain NUMERIC and a declared one. After ALTER COLUMN TYPE on only one of its keys, it cannot be refreshed. | Its keys must have one scale, although an ordinary join no longer needs that. | Added to the manual. Queries run the join, and are right. |

Smaller things were left as they are:
- A JSON text that ends early is reported with the parser's own words about a "REDACTED" source. The state is right (22P02).
- A number in a jsonb may have 1,000 characters, and five million leading zeros overflow a NUMERIC. PostgreSQL takes the zeros.
- An Iceberg column that was made of a VARCHAR(n), or of a NUMERIC(p, s) that Iceberg lacks, such as (5, -2), takes later values as they are, without the declared limit or rounding.
- A DEFAULT of 1.50 in a plain NUMERIC column of cluster version 5 shows as 1.5, by that version's rule for trailing zeros.

## Differences in which PostgreSQL is wrong
`SELECT * FROM (SELECT k, count(*) OVER (PARTITION BY k) FROM t) z WHERE scale(k) = 2` gave 24 here and 8 there. That looked like the find of the day, but 24 is right:
PostgreSQL 15 moves a condition on a key below a window, a GROUP BY or a DISTINCT ON, even if it tells equal values apart. So it is no reference for such queries on NUMERIC, jsonb or BPCHAR.

## Held
| Area | Tried |
|---|---|
| Equal values that look different | NUMERIC (scales up to 45, NaN, an infinity, 1e45), INTERVAL, BPCHAR, CHAR(n) and jsonb. Each was a hash key, a declared and a chosen range, a sort key, a subpartition and a second layout's key, in tables of three writes. Filters, joins and set operations under the three planners, windows, MERGE, UPDATE, DELETE, SPLIT PARTITION, COMPACT and DROP SUBPARTITION. |
| Rewrites that could take one form for another | 85 queries, with transformations on, off and forced: constants that differ only in scale, conditions carried across a join, correlated subqueries, early aggregation, DISTINCT aggregates, USING in outer joins. Stored joins on such keys. |
| Spills | 2.5 million rows. Sorts and joins on NUMERIC, INTERVAL and jsonb spilled 120 to 250 MB, and groups of NUMERICs 120 to 170 MB. Spilled groups showed the most places. |
| Upgrades | Tables that cbe1aa43 wrote with NUMERIC, CHAR and jsonb keys, and NUMERIC tables of 9b87dbd5: hashes, ranges, buckets, subpartitions by a quotient, second layouts, views and Iceberg tables. They were joined with new tables, written, split, compacted, copied and converted. |
| In and out | COPY as text and CSV, asyncpg, psycopg and JDBC in text and binary, `import`, `export`, Parquet and Iceberg. Quotients and sums of averages export exactly. A standard deviation of quotients needs 40 places, and gets 22003. So does a later quotient that has more places than its Iceberg column. Binary COPY is refused (0A000). |
| ALTER COLUMN TYPE | Keys whose range bounds fall together or change their order, subpartitions, second layouts, stored joins, deleted rows, views and transactions. During 61 conversions, four writers were told of 213 stored rows, and the table had exactly those. A COPY that was open during a conversion was refused, or was read as the new type. |
| Oversized input | 77 huge exponents, powers, precisions and texts. The slowest took 2.7 s on an overloaded machine: a logarithm with arguments of 2,000 digits. |

## Not tried
Failing nodes, Spark as a reader, ODBC, and speed.
