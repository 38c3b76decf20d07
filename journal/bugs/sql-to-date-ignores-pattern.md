# to_date guessed when the text did not fit its pattern

**Scripts.** `sql-to-date-ignores-pattern`

**Found by.** The review before the fixes began.

**How it showed.** A row without seconds had its day and month swapped.

**Cause.** `regexp_replace` passed on a text that did not match, and the cast read it as an ISO date.

**Fix.** The text may end after any field, as in PostgreSQL. Any other text that does not fit fails with 22007. A separator matches only punctuation
and spaces, and a field may stand in the pattern once.

**Test.** `intervals.sql` of `ScriptsAgreeWithPostgresTest`; `meanings.txt` and `errors.txt`.

**Cost.** A row is matched twice.
