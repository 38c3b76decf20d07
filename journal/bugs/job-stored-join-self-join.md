# A stored join broke a query that reads one of its tables twice

**Scripts.** `job-stored-join-self-join`

**Found by.** The review before the fixes began.

**How it showed.** Under the naive planner the query failed with XX000.

**Cause.** The joins of two aliases had the same read of the stored join, and the wrong one was put back.

**Fix.** A read is offered only for the first join that asks for it. The aware planner puts joins back by the same map after two stale plans, so this covers it
too.

**Test.** `StoredJoinTest.theRightJoinIsPutBackIfOneTableIsReadTwice`.
