# One tiny row made a sum of products or quotients fail

**Scripts.** None. [The later review](sql-later-review.md) found it. [The errors for vanishing numbers](sql-last-digits-differ.md) had caused it.

**Found by.** [A review of the later fixes to SQL](sql-later-review.md).

**How it showed.** `sum(share * share)` failed with 22003 if one share was below 1e-8, even inside `round`. So did a share of 1e-10 of `sum(quantity * price * (1 - discount))`,
a sum of a few bytes divided four times by 1024, `avg(x - mean)`, and `abs(a / b * b - a) / a > 0.01`. All had worked in the release before.

**Cause.** Each value was checked on its own, although it did not matter to the result or was only an error of rounding. Some shares had just ten places.

**Fix.** `SumsOfRoundedTerms` rounds such a term, and fails only if a term was too small and the sum has fewer than ten digits. The average of rounded numbers and a quotient of their
difference may be 0. What is divided by a sum has 16 places, unless it is wide and the sum is of narrow numbers, and a constant divisor frees a place of a wide dividend for each of its zeros.

**Test.** `turnover` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`. `SessionStatementsTest` checks that a sum of nothing but tiny terms still fails.

**Cost.** Such a sum needs a second aggregate. Such a share has 22 whole digits, not 28. Plans have the new functions `ROUNDED_MULTIPLY` and `ROUNDED_DIVIDE`.
