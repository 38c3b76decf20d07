# A sum that CREATE TABLE AS stored refuses later values with more places (22003) if any other column of its input held a DECIMAL of 1e20 or more

**Scripts.** `sql-huge-column-takes-spare-places`

**How it showed.** See the script, and [the review that found it](second-review.md).

**Cause.** sql/.../typing/OpenScaleDecimals.java, hasHugeNumbers, looks at every column of a table that is read, even at one that the query does not use.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
