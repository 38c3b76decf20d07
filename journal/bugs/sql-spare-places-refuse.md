# CREATE TABLE AS fails with 22003 for a computed DECIMAL of more than 22 whole digits, and so does sum(x::numeric) of a tiny DOUBLE

**Scripts.** `sql-spare-places-refuse`

**How it showed.** See the script, and [the review that found it](sql-review.md).

**Cause.** A NUMERIC without a scale has 38 digits, of which 16 or 20 are places, and is never rounded.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
