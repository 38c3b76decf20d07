# DROP SUBPARTITION of a month of DATEs did nothing in another zone

**Scripts.** None. [Widening a DATE to TIMESTAMPTZ](sql-date-widened-without-zone.md) caused this.

**Found by.** [A review of the fixes to SQL](sql-review.md).

**How it showed.** A table was made in Berlin, `SUBPARTITIONED BY (date_trunc('month', day))`. In New York, `DROP SUBPARTITION ('2024-03-01')` succeeded and
dropped nothing, and REPLACE failed with 23514. Filters no longer contained the expression of older tables, which is what prunes them.

**Cause.** The subpartition's value had become Berlin's midnight, an instant.

**Fix.** `date_trunc` of a DATE truncates first and applies the zone last. A subpartitioning, and a cast back to DATE, leave that last step out, so
they store what the release before did. The few zones that once skipped a whole date keep the longer way, since the order matters there; a table that is made in one
of them still has instants for its subpartitions.

**Test.** `SessionStatementsTest.aMonthOfDatesIsTheSameSubpartitionInEveryZone`; `intervals.sql` compares the values with PostgreSQL's.
