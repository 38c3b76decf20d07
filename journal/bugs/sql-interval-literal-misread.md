# The standard's forms of an INTERVAL were read as seconds

**Scripts.** `sql-interval-literal-misread`

**Found by.** The review before the fixes began.

**How it showed.** `INTERVAL '30 00:00:00'` was 30 seconds.

**Cause.** `IntervalParser` took every number without a unit for seconds, and summed whatever it found.

**Fix.** It reads `D H:M:S`, `Y-M` and `M:S.F`, and refuses a unit that is given twice, a field out of range, and a bare number anywhere else. A unit
after the string is accepted only where its meaning is plain.

**Test.** `intervals.sql` of `ScriptsAgreeWithPostgresTest`.
