# A scalar subquery failed although it was compared with no rows

**Scripts.** `plan-scalar-subquery-fails-against-all-of-none`

**Found by.** A model that tested plans and limits.

**How it showed.** `(SELECT two rows) > ALL (SELECT no rows)` failed with 21000, where PostgreSQL answers.

**Cause.** The compared value was computed before anything was known of the other subquery.

**Fix.** A compared value whose subquery can fail is guarded by the existence of a row on the other side. That covers IN, NOT IN and ANY too.

**Test.** Three cases in `subqueries.txt`.

**Cost.** Such a comparison reads the other subquery once more.
