# TRY_CAST did not give NULL wherever CAST fails

**Scripts.** `sql-try-cast-keeps-array-with-bad-element`, `patch-try-cast-of-far-date-fails`

**Found by.** Models that tested SQL and patches.

**How it showed.** `'{1,x}'` became `{1,NULL}`, and a date beyond the range of timestamps failed with 22008.

**Cause.** Each element was excused by itself. Steps that fail only at the edge of a range were not guarded.

**Fix.** Every step that can fail is guarded, and an array that has gained a NULL is NULL.

**Test.** `SessionStatementsTest.tryCastGivesNullWhereverCastFails`.
