# A plain plan that took over was rejected by the checker

**Found by.** `scripts/fuzz-sql 8400115`.

**How it showed.** The job ran with the naive planner after an internal error. Its answer was right.

**Cause.** The joins that repay a transformed plan's bytes are cut out and run first. One was sorted by a column that it did not return, and a scan of its output cannot claim that order.

**Fix.** Such a join is not counted on for savings, though its inputs may be. Nor is it run early to see whether it is empty.

**Test.** `PlainPlanTakeoverTest`.

**Cost.** A transformed plan may give way sooner where such a join was its only saving.
