# `round($1, 2)` failed for a float from asyncpg

**Scripts.** `sql-asyncpg-round-refuses-float`

**Found by.** A tester who tried to break [the fix that made the parameter a NUMERIC](sql-parameter-has-another-type.md), which had caused it.

**How it showed.** With 1234.567 the statement always got 0A000. So did `trunc`.

**Cause.** The driver sends a float's exact value, of about 45 digits. No DECIMAL holds that, so the result was a DOUBLE where a NUMERIC had been described.

**Fix.** The places beyond 37 digits are cut off first. That changes no rounding to fewer places.

**Test.** The runs of `q0` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** None.
