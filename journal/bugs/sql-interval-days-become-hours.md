# A day became 24 hours in CASE, aggregates and windows

**Scripts.** `sql-interval-days-become-hours`

**Found by.** The review before the fixes began.

**How it showed.** Across a change of the clocks, noon plus a chosen `1 day` was 13:00.

**Cause.** Only an interval's microseconds were passed on.

**Fix.** CASE and sums treat each part on its own. What picks one of several intervals gets a DECIMAL with the days after the point. A group takes its
key's days from any row. A RANGE of days where days differ in length, and `sum(DISTINCT)` of days, were refused [at first](sql-sometimes-right-forms-refused.md).

**Test.** `intervals.sql` of `ScriptsAgreeWithPostgresTest`.
