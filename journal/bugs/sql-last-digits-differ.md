# Tiny quotients and products became 0, and roots and wide literals had a DOUBLE's digits

**Scripts.** `sql-last-digits-differ`, which stays open for the cases under **Attempt**.

**How it showed.** `sum(k) / 1e15 > 0` and `n * n > 0` were false, and so was `1e40 + k > 1e40`. `sqrt(2.0)` had one digit too many.

**Cause.** A DECIMAL has 38 digits and one scale for a whole column, where PostgreSQL chooses one for each value. A quotient of a sum had only 10 places, since a sum's type has 38 digits.

**Fix.**
- A product or quotient that rounding would make 0 fails with 22003, as does a product of 20 places or more that would keep fewer than ten digits.
- So that ordinary shares do not meet that error, a sum of narrow numbers gives a quotient 16 places, and a large constant divisor gives as many as it frees.
  A product or quotient that the query rounds to fewer than ten places is computed with just those, and so neither fails nor is rounded twice.
- What is computed from a quotient or a root may be rounded to the ten or more places of a NUMERIC without a scale. `UPDATE t SET mean = mean * 1.19` used to fail.
- The root of a DECIMAL is a DECIMAL with PostgreSQL's digits for each value, and so is the logarithm of one with up to four places. A huge odd power of -1 is -1. `round(stddev(x), 2)` is a DECIMAL, and a constant such as `2.0 ^ 64` is exact.
- Exact arithmetic with a literal such as `1e40` fails with 22003, and its text is PostgreSQL's.

**Test.** `shares`, `means` and `squares` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `SessionStatementsTest`; `RandomExpressionTest`, whose reference demands the new errors.
One quotient in `meanings.txt` has 16 places now.

**Cost.** Jobs that used to get a 0 now fail, such as the square of a share below 1e-8. A quotient of a sum has 22 whole digits, not 28. The root of a DECIMAL is slower, and such a logarithm much slower.
A stored column that shows exactly 16 places is taken for a quotient, although a product can have 16. In plans, SQRT of a DECIMAL has a second argument, and it, LN and LOG can return a DECIMAL.

**Attempt.** Roots and most logarithms were made exact, because their digits fit one type. The other cases were worked through on paper, and do not fit:
- A variance of BIGINTs needs up to 38 whole digits, and a tiny one more than 16 places. Powers and `exp` have no bounds at all. A fixed scale would turn values that are right to 15 digits into errors or zeros.
- The logarithm of a number with 16 places, such as any quotient or NUMERIC without a scale, needs 32, so a sum of such logarithms would overflow at a million. With fewer places, those near 0 would be worse than as DOUBLEs.
- An error for every product that is rounded at all would stop `total * rate` as soon as a later write has stored a quotient in `total`, so only the leading digits are guarded.
