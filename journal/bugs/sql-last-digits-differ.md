# A quotient below 5e-11 can be 0, a product is rounded after 10 to 24 places, and roots, logarithms, variances and literals such as 1e40 have a DOUBLE's digits

**Scripts.** `sql-last-digits-differ`

**How it showed.** See the script, and [the review that found it](sql-review.md).

**Cause.** A DECIMAL has 38 digits and one scale for a whole column, where PostgreSQL chooses one for each value.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
