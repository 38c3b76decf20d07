# A plain NUMERIC lost the zeros that it was written with

**Scripts.** `sql-trailing-zeros-differ`

**Found by.** [The audit of the weaker promises](../weaker-promises.md).

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W2. With 1.50 in a NUMERIC column, `price || ' EUR'` is `1.5 EUR`.

**Cause.** PostgreSQL stores a scale with each value, and a vector has one for all.

**Fix.** None.

**Attempt.** [One number of places for each expression](sql-documented-differences.md) is right unless a column's values were written with different ones, or with more than it shows.

**Test.** The script, which is expected to fail.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`.
