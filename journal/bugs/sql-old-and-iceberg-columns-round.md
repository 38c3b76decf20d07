# Columns that were made before cluster version 5, or in an Iceberg table, still round to a scale that nobody wrote, and such a CHAR(n) is a VARCHAR(n)

**Scripts.** `sql-old-and-iceberg-columns-round`

**How it showed.** See the script, and [the review that found it](sql-review.md).

**Cause.** Their stored types cannot be told from declared ones.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
