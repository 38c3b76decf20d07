# Leads on SQL

**Random queries of extreme values failed with 22003 where PostgreSQL answers.** Cleared, but for one cause. PostgreSQL's NUMERIC has any number of
digits, and a DECIMAL has 38: a result or an intermediate value beyond those is the clear error that the documents promise, and never a wrong value.
The one place that was found to overflow although no value of the query does is the key of a join, which is
[fixed](sql-decimal-join-overflows.md). The queries themselves had not been kept, so they were not run again.

**The lists of differences in the documents.** Fixed are the order of a subquery, intervals, CHAR(n), ungrouped columns in the catalogs, jsonb,
the zone of a DEFAULT, `date_trunc` of a DATE and the type of USING; each has its own file here. What is still listed either ends in an error, or is
left open by SQL:

- Trailing zeros, which PostgreSQL keeps with each value. [The attempt](sql-documented-differences.md) keeps them for each expression.
- The places of a quotient or a very fine product, and the digits after the 15th of a power, a variance, or the logarithm of a number with over 20 places.
  [What was tried](sql-last-digits-differ.md).
- Which of two equal zeros a group shows, and which expressions are skipped.

**One empty capture among 9,000 regular expressions.** Not reproduced. The pattern had not been kept. About 100,000 random ones with nested groups, empty branches, lazy and counted repeats and anchors,
each on eight or more texts, gave PostgreSQL's first group, and NULL where it does. Another 9,000 gave its first two groups in `regexp_replace`.

**A user's table named `pg_class`.** In `public` it is refused with 42939, as in the release before, since that schema's tables go by their bare names. In any other schema it is accepted, and
[hid PostgreSQL's own](sql-table-hides-pg-catalog.md), which is fixed.

**A backslash as the last byte of a COPY.** Cleared. Of 28 inputs that end in one or soon after one, in text and CSV, none stored another value than PostgreSQL. An end marker `\.` without its line break ends the data here, and is an error there.

**`round(x, places)::text` with a column for the places** shows all the places of `x`, as zeros. That is [the trailing zeros](sql-documented-differences.md) again, since a scale belongs to the column.

**Two tables of one name from two schemas in one FROM.** Cleared: it is a clear error, as in the release before, and an alias avoids it.

**The fuzzer's run.** With the new types, `scripts/fuzz-sql 1000 15000` and `scripts/fuzz-sql 1150 20000` both passed: 34,779 queries were judged, and none was
wrong, refused, an internal error or slow to plan. They ran before the last change to the columns of CREATE TABLE AS. A run of 100,000 on the final code is still to be made.
