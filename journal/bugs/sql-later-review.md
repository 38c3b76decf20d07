# What an independent review of the later fixes tried and found

**Attacked**, with about 290 statements on a real cluster beside PostgreSQL 15, most of them also on the release before:

- Shares and their squares, weighted averages, deviations and correlations by hand, roots and logarithms over 20,000 rows; chains of CREATE TABLE AS, with UPDATE, INSERT and MERGE afterwards.
- Mixed CHAR, VARCHAR and TEXT in MERGE, LATERAL, subqueries, USING, set operations and windows, and as the key of a declared layout; plain VARCHAR in `information_schema` and `pg_attribute`. These gave no wrong value.
- Columns with a schema under a search path, in temporary tables, in transactions, and in views whose tables were moved. GROUP BY of expressions that the binder rewrites.

**Only read**, in the code or the journal: the comments of Iceberg columns, clusters at version 4, exports and JDBC's metadata of a plain VARCHAR, jsonb as a key, and the new refusals of quoted strings and units.

**Found and fixed.** [Views over moved tables](sql-view-confuses-moved-tables.md). Caused by the fixes: [sums with one tiny term](sql-tiny-term-fails-its-sum.md),
[products of roots and stored variances](sql-product-of-root-overflows.md), and 42803 for `round(x::numeric + 1, 2)` under `GROUP BY x::numeric`, which `numeric.sql` now checks.
[More logarithms are exact, and the other last digits had their attempt](sql-last-digits-differ.md).

**Open.** [Some numbers that are still refused](sql-numeric-refusals-remain.md). Two tables of one name from two schemas still need an alias in one FROM, as before.

**Changed tests.** All are as strict. `ReferenceExpressionEvaluator` demands an error wherever it did for a quotient of ten places or more, and in more cases; no query gets a quotient with fewer unless it rounds it.
The quotient in `meanings.txt`, the order of two types in `errors.txt`, and the type of USING in `plans.txt` and `subqueries.txt` are now PostgreSQL's.
