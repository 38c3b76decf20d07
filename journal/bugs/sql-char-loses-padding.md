# A CHAR(n) loses its padding in a CASE or UNION with other text and in queries of the catalogs, and a VARCHAR without a length is compared with it as TEXT

**Scripts.** `sql-char-loses-padding`

**How it showed.** See the script, and [the review that found it](sql-review.md).

**Cause.** A CHAR(n) is held without its spaces, and its length is known for an expression, not for each value. A plain VARCHAR column is stored as TEXT.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
