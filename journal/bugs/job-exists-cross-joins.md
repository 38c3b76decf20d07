# An EXISTS over two tables that are linked through the outer row ran as a cross join

**Scripts.** `job-exists-cross-joins`

**Found by.** The review before the fixes began.

**How it showed.** 200,000 rows each did not end in 30 s.

**Cause.** Both equalities went up into the semi join, and nothing derived one for the join below it.

**Fix.** The rewrite `LinkJoinsThroughOuterKey` adds it, below semi, anti and outer joins and below the aggregate of a scalar subquery.

**Test.** `SmallQueriesTest.tablesThatAreLinkedThroughTheOuterRowAreJoinedByKey`.
