# A variance that was rounded or cast had only a DOUBLE's digits

**Scripts.** `sql-last-digits-differ`, which stays open for a variance that is neither.

**Found by.** [A review of the last fixes to SQL](sql-last-review.md).

**How it showed.** `round(variance(amount), 2)` was 5080526250051000000000000000.00, and is 5080526250051000415907999580.04 in PostgreSQL. The cents could be wrong from about 1e13 on, which amounts in the millions reach.

**Cause.** The sums were exact, but the result was a DOUBLE before anything else saw it.

**Fix.** The aggregate `VARIANCE_NUMERATOR` gives the exact numerator as a text, and `VARIANCE_TEXT` and `STDDEV_TEXT` make PostgreSQL's digits of it.
`Variances` plans both ways. `round` to at most ten places, and a cast to an integer, to TEXT or to a NUMERIC with a scale, take the exact one, in groups and in windows. The unused way is pruned, so all other plans compute what they did.

**Test.** `spread` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`. All four functions also agreed with PostgreSQL 15 for 600 random groups of seven types, and two of them for 700,000 groups of BIGINTs.

**Cost.** The exact way is slower: a job that rounds 700,000 deviations took 1.1 to 1.4 s, and 0.8 s with DOUBLEs, on a busy machine. Plans have three new functions.

**Attempt.** A variance that is returned, stored or computed with as it is needs one type. The exact digits were tried as a DECIMAL(38,16), by casting to that.
A variance of 6.8e-18 became 0, and `1 / stddev(amount)` kept 8 digits where the DOUBLE has 16. Nor does that type hold the script's 4e31. So these stay DOUBLEs, also where an outer query rounds them.
