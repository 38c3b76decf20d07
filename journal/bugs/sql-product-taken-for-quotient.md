# A stored product with exactly 16 places was rounded like a quotient

**Scripts.** None; it was a lead of [the last digits](sql-last-digits-differ.md).

**Found by.** Not recorded.

**How it showed.** After `CREATE TABLE t AS SELECT 0.12345678 * 0.12345679 AS p`, `UPDATE t SET p = p * 1.19` dropped two digits without an error. The same update of a stored average with ten places was refused.

**Cause.** Whether a column was made of a quotient was guessed from its places.

**Fix.** The column records it.

**Test.** `SessionStatementsTest.aProductThatShowsThePlacesOfAQuotientIsNotRoundedLikeOne`; `coarse_means` in `numeric.sql`.

**Cost.** Cluster version 5 adds `Field.rounded`, and the comment of an Iceberg column can end in `exact` or `rounded`. Both are written only where the guess would be wrong.
