# What an independent review of these fixes tried and found

**Attacked**, on a real cluster beside PostgreSQL 15: chains of CREATE TABLE AS with sums and products, also on the release before; tables, subpartitions and views that
it had made, after an upgrade and in three zones; export, import and `import --append`; CHAR(n) in comparisons, joins and unions; intervals as keys of grouping sets; nested
repeats of regular expressions on up to 200,000 characters; an ordered view for a user who may not read its table. The last three showed nothing.
**Only read**, in the journal or the code: the parsers of dates and intervals, `to_char`, jsonb, DEFAULT, the search path, REAL, USING and UUID. [A second review](sql-second-review.md) attacked those.

**Found and fixed.** The fixes had caused two bugs, [overflows](sql-spare-places-overflow.md) and [a DROP SUBPARTITION that did nothing](sql-month-of-dates-depends-on-zone.md),
and had missed [files that are read into a plain NUMERIC](sql-files-round-plain-numeric.md). `character_octet_length` of a CHAR(n) had become NULL; `char.sql` now checks it.

**Found, and worked on later.** These had only been listed as differences: [the last digits](sql-last-digits-differ.md), [the padding of mixed CHARs](sql-char-loses-padding.md),
[old and Iceberg columns](sql-old-and-iceberg-columns-round.md), and [two refusals](sql-spare-places-refuse.md).

A table that is grouped by a computed DECIMAL, such as `extract(year ...)`, does lose its partitioning. That costs a shuffle later, and no answer.

**Changed tests.** None hides a wrong value that it used to find.

- `bpchar` counts as `text` only in a result's type name, as `varchar` did. Values are compared with their padding.
- The fuzzers draw other queries for each seed, which new types cannot avoid; their checks are the same. That of the catalogs never had CHAR(n), and what it would find is in `sql-char-loses-padding`.
- The reference evaluator demands the new error for a quotient below 1e-16 exactly where the engine raises it.
- The two plans gained an order, the type a digit for intervals of many hours, and the message a case.
- The benchmark still compares a column exactly if its query gave it fewer places than a quotient has.
