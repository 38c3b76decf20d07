# Tiny quotients and products became 0, and roots and wide literals had a DOUBLE's digits

**Scripts.** `sql-last-digits-differ`, which stays open for the cases under **Attempt**.

**Found by.** [A review of the fixes to SQL](sql-review.md). Until then it had only been listed as a difference.

**How it showed.** `sum(k) / 1e15 > 0` and `n * n > 0` were false, and so was `1e40 + k > 1e40`. `sqrt(2.0)` had one digit too many.

**Cause.** A DECIMAL has 38 digits and one scale for a whole column, where PostgreSQL chooses one for each value. A quotient of a sum had only 10 places, since a sum's type has 38 digits.

**Fix.**
- A product or quotient that rounding would make 0 fails with 22003, as does a product of 20 places or more that would keep fewer than ten digits.
- So that ordinary shares do not meet that error, a sum of narrow numbers gives a quotient 16 places, and a large constant divisor gives as many as it frees.
  A product or quotient that the query rounds to fewer than ten places is computed with just those, and so neither fails nor is rounded twice.
- What is computed from a quotient or a root may be rounded to the ten or more places of a NUMERIC without a scale. `UPDATE t SET mean = mean * 1.19` used to fail.
- The root of a DECIMAL is a DECIMAL with PostgreSQL's digits for each value, and so is the logarithm of one with up to 20 places, as far as the 20th place. A constant whole power above the fourth, as in `(1 + rate) ^ 360`, has PostgreSQL's 16 places if its base has from 1 to 16. A huge odd power of -1 is -1. `round(stddev(x), 2)` is a DECIMAL, and a constant such as `2.0 ^ 64` is exact.
- Exact arithmetic with a literal such as `1e40` fails with 22003, and its text is PostgreSQL's. Where CASE or UNION mixes one with an exact value that a DOUBLE does not hold, that value fails with 22023.

**Test.** `shares`, `means`, `squares` and `turnover` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `SessionStatementsTest`; `RandomExpressionTest`, whose reference demands the new errors.
One quotient in `meanings.txt` has 16 places now. The script's cases of `ln(1.00000)` and `coalesce(k, 1e40)` hold and have moved into those tests; it has a logarithm with more places instead. So it is with `ln` of 17 places and `^ 30.0`, for which it now has 21 places and `^ 30.5`.

**Cost.** Jobs that used to get a 0 now fail, such as the square of a share below 1e-8, [though not inside a sum](sql-tiny-term-fails-its-sum.md). A quotient of a sum has 22 whole digits, not 28. Such a power of a column fails from 1e22 on, and one below 1e-16 is 0, as in PostgreSQL 15. The root of a DECIMAL is slower, and such a logarithm much slower. What is added to a logarithm may have only 17 whole digits.
In plans, SQRT of a DECIMAL has a second argument, and it, LN and LOG can return a DECIMAL.

**Attempt.** Each remaining case was built and run on a cluster beside PostgreSQL 15, with 20,000 rows. Each change made its case in the script hold, and broke queries that are right today:

| Change | What it broke |
|---|---|
| An error for every product of 20 places or more that is rounded at all | `a * b` of two plain NUMERIC columns that hold quotients failed with 22003. |
| Every constant whole power as a DECIMAL(38,16), from an exact power. This gave PostgreSQL's digits for `(1 + rate) ^ 360`. | `sum(power(x - mean, 2))` of BIGINTs near 1e13 overflowed. |
| The variance as `(n * sum(x * x) - sum(x) * sum(x)) / (n * (n - 1))` in DECIMALs | The script's variance of 4e31 overflowed. `stddev(rate / 10000)` had 12 right digits where the DOUBLE has 15, and `variance(price)` still lacked PostgreSQL's last two. |
| Logarithms with all the 32 places that an argument of 16 can need | Their sum over 400,000 rows overflowed. With 20 places it does not, and that was kept. |
| 24 places for a product of two plain NUMERICs, in a later attempt that was run on a few rows. This made the script's product exact. | The square of 20,000,000 overflowed. |

The later attempt kept the powers above the fourth, which the second row's sums of squares do not need. Variances have [an attempt of their own](sql-rounded-variance-has-wrong-digits.md), which fixed those that are rounded or cast.

What is left needs a number type with more than 38 digits.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`.
