# Some numbers that the release before rounded now fail with 22003

**Scripts.** `sql-numeric-refusals-remain`, which is open for the cases under **Attempt**. [The later review](sql-later-review.md) found them.

**Found by.** [A review of the later fixes to SQL](sql-later-review.md).

**How it showed.** PostgreSQL accepts each of these, and the release before rounded them without saying so:

- A share below 1e-16, or the square of one below 1e-8, that is not directly inside a sum or a `round`.
- `UPDATE t SET total = total * 1.19` once a quotient has filled the places of `total`, and a DOUBLE below 0.01 with all its digits that is written to a plain NUMERIC.
- The product of two stored sums of DECIMALs, if it reaches 1e22.

**Cause.** A column has one scale and 38 digits, and [it is not rounded](sql-ctas-rounds-later-writes.md) to a scale that nobody wrote, [nor to 0](sql-last-digits-differ.md).

**Fix.** [Sums](sql-tiny-term-fails-its-sum.md) and [roots](sql-product-of-root-overflows.md) were fixed first. Since then:

- A tiny product or quotient no longer fails where its lost digits cannot matter (`TinyResults`): beside a constant that is far greater, as in `share > 0.01`, and in `round(share * 100, 2)` or `round(share, 12)`.
- A product of stored sums, or of a plain NUMERIC and a constant, gives up spare places if the table's statistics say that it needs the whole digits. It is then exact, or fails for a factor that has more places.
  The statistics of a table that the user reads only through a view are not used, since the result's type would tell of hidden rows.
- A quotient by a NUMERIC without a scale has 16 places again. The divisor's spare places had left it as few as ten.
- [A stored quotient with other than 16 places](sql-product-taken-for-quotient.md) can be multiplied and stored again.

**Cost.** The scale in the description of such a product depends on the data. Such a quotient has 22 whole digits, not up to 28.

**Attempt.** These were built together, and run beside PostgreSQL 15. Each made one statement work, and only moved the limit:

| Change | What worked | What failed |
|---|---|---|
| 20 places for whatever is divided by a sum | A share of 1e-17 | The square of a share of 1.4e-6, and a weighted mean of 1.5e25, which `numeric.sql` checks |
| 18 places for a plain NUMERIC | Storing `1::float8 / 700`, and one `n * 1.19` after a quotient | Storing a whole number of 21 digits; still `1::float8 / 70000`, and a second `n * 1.19` |

The script's `total * total` has 29 whole digits and 32 places once a quotient has filled `total`. Rounding any of these would bring back wrong answers, and keeping their digits needs a wider type.

A last hunt measured how near ordinary work comes to these limits. It ran 3,750 generated queries and writes over prices, weights, rates and bytes, on 9b87dbd5, on this release and on PostgreSQL 15.
Twelve that the other two answered fail with 22003 here. Two multiply a stored column by 0.453592 for the second time. Ten combine three or more values, such as `(kg / price) / (n * bytes)`.
None of them has a fix that neither rounds nor merely moves the limit. The hunt also showed [the last digits of a quotient](sql-last-digits-differ.md) at their worst: a sum of what is divided by `price / bytes`, which keeps few digits, was off by 0.06%.

**Test.** `stakes` and `fortunes` in `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `SessionStatementsTest.aProductThatGivesUpItsSparePlacesDoesNotRoundAFactor`. The script is expected to fail.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`.
