# A jsonb number with places could not be cast to an integer

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A second review of the last fixes to SQL](sql-last-review.md#a-review-of-these-fixes-in-turn).

**How it showed.** `(doc -> 'count')::int` failed with 22P02 for `1.0`. PostgreSQL gives 1, and 3 for `2.5`.

**Cause.** The jsonb's text was read as that of an integer.

**Fix.** It is read as a DECIMAL without places first, which rounds it.

**Test.** The last query of `kept` in `json.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** The cast has one more step. It was not timed.
