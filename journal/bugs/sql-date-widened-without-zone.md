# date_trunc, date_bin and generate_series of DATEs ignored the zone

**Scripts.** `sql-date-widened-without-zone`

**Found by.** The review before the fixes began.

**How it showed.** Their epochs were an hour off in Berlin.

**Cause.** They widened a DATE to TIMESTAMP.

**Fix.** They widen it to TIMESTAMPTZ, as PostgreSQL does.

**Test.** `intervals.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** A table that is made of these has a TIMESTAMPTZ column where it had a TIMESTAMP.
