# Leads on SQL

**Random queries of extreme values failed with 22003 where PostgreSQL answers.** Cleared, but for one cause. PostgreSQL's NUMERIC has any number of
digits, and a DECIMAL has 38: a result or an intermediate value beyond those is the clear error that the documents promise, and never a wrong value.
The one place that was found to overflow although no value of the query does is the key of a join, which is
[fixed](sql-decimal-join-overflows.md). The queries themselves had not been kept, so they were not run again.

**The lists of differences in the documents.** Fixed are the order of a subquery, intervals, CHAR(n), ungrouped columns in the catalogs, jsonb,
the zone of a DEFAULT, `date_trunc` of a DATE and the type of USING; each has its own file here. What is still listed either ends in an error, or is
left open by SQL:

- Trailing zeros, which PostgreSQL keeps with each value. [The attempt](sql-documented-differences.md) keeps them for each expression.
- The places of a quotient or a very fine product, and the digits after the 15th of a power, a variance, or the logarithm of a number with over 16 places.
  [What was tried](sql-last-digits-differ.md).
- Which of two equal zeros a group shows, and which expressions are skipped.

**The fuzzer's run.** With the new types, `scripts/fuzz-sql 1000 15000` and `scripts/fuzz-sql 1150 20000` both passed: 34,779 queries were judged, and none was
wrong, refused, an internal error or slow to plan. They ran before the last change to the columns of CREATE TABLE AS. A run of 100,000 on the final code is still to be made.
