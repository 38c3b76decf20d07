# A timestamp could not end in UT or ZULU

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A second review of the last fixes to SQL](sql-last-review.md#a-review-of-these-fixes-in-turn).

**How it showed.** `TIMESTAMPTZ '2024-01-01 10:00 UT'` failed with 22007. PostgreSQL accepts it, and so did `AT TIME ZONE 'UT'`.

**Cause.** The pattern of a timestamp lacked these two of the known abbreviations.

**Fix.** It has them.

**Test.** The query with `zulu` in `odd-texts.sql` of `ScriptsAgreeWithPostgresTest`.
