# A join on OR tested every pair if a key had several columns or matched NULL

**Scripts.** `plan-join-on-or-tests-every-pair-again`

**Found by.** A model that tested the guard on transformed plans, which exposed it.

**How it showed.** A join of a million rows that had taken a second timed out.

**Cause.** Without `SplitJoinOnOr`, the join searches each branch. That search sorted by one column only, and did not know IS NOT DISTINCT FROM.

**Fix.** Such a branch is searched by the hash of its whole key.

**Test.** `AdaptiveExecutionTest.aJoinOnOrSearchesCompoundKeysAndThoseThatMatchNull`.
