# Some numbers that the release before rounded now fail with 22003

**Scripts.** `sql-numeric-refusals-remain`, which is open. [The later review](sql-later-review.md) found them.

**How it showed.** PostgreSQL accepts each of these, and the release before rounded them without saying so:

- A share below 1e-16, or the square of one below 1e-8, that is not directly inside a sum or a `round`.
- `UPDATE t SET total = total * 1.19` once a quotient has filled the places of `total`, and a DOUBLE below 0.01 with all its digits that is written to a plain NUMERIC.
- The product of two stored sums of DECIMALs, if it reaches 1e22.

**Cause.** A column has one scale and 38 digits, and [it is not rounded](sql-ctas-rounds-later-writes.md) to a scale that nobody wrote, [nor to 0](sql-last-digits-differ.md).

**Fix.** [Sums](sql-tiny-term-fails-its-sum.md) and [roots](sql-product-of-root-overflows.md) were fixed. No code was tried for these. Rounding them would bring back wrong answers,
which are worse than a clear error, and keeping their digits needs a wider type.

**Test.** The script, which is expected to fail.
