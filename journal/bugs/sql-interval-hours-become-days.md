# Hours wrapped at 24

**Scripts.** `sql-interval-hours-become-days`

**Found by.** The review before the fixes began.

**How it showed.** Three shifts of ten hours were a day and six hours.

**Cause.** Days were kept only in zones whose clocks change, and EXTRACT and the text derived them from the microseconds.

**Fix.** They are always kept, and both use them. Every field of a NULL interval is NULL.

**Test.** `intervals.sql` of `ScriptsAgreeWithPostgresTest`. In `meanings.txt` the type of an interval's hour has one more digit.
