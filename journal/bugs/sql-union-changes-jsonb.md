# UNION, INTERSECT and EXCEPT changed the numbers in a jsonb

**Scripts.** None. [The second review](sql-second-review.md) found it. [The fix to jsonb's equality](sql-jsonb-acts-as-text.md) had caused it.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** `{"p": 1.50}` came out of a UNION as `{"p": 1.5}`, and did not count as a duplicate of the same text in quotes.

**Cause.** Each input was replaced by the key under which it is compared.

**Fix.** The rows are grouped by that key, and one of them gives the value, as in SELECT DISTINCT.

**Test.** `untyped.sql` of `ScriptsAgreeWithPostgresTest`.
