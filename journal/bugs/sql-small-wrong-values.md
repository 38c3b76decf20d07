# Ten rare forms gave wrong values

**Scripts.** `sql-small-wrong-values`

**Found by.** The review before the fixes began.

**How it showed.** See the script.

**Cause.** One for each; the script names them.

**Fix.** A constant INTERVAL is NULL in a ROLLUP's totals. The Julian day has its fraction, `age` knows no year 0, and MSK has Moscow's history. A
subquery that computes with an outer DOUBLE also gets the sign of its zero. Refused are `generate_series` beside DISTINCT ON, a letter as the ESCAPE
of ILIKE, `json_build_object` with a NULL, invalid arguments of `width_bucket`, and half a surrogate pair.

**Test.** `intervals.sql`, `numeric.sql` and `char.sql` of `ScriptsAgreeWithPostgresTest`; `errors.txt`; `meanings.txt`; `SessionStatementsTest`.
