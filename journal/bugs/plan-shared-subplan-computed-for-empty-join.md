# A shared subplan was computed for a join that could have no rows (partly open)

**Found by.** `SqlFuzzTest`, whose seed 16 passed its limit of 120 s in one full run of three, and seeds 8300396 and 8300445 of a long run.

**How it showed.** A MERGE on tables of a few rows passed any limit that it was given. PostgreSQL answers it at once in some runs, and passes its own 5 s in others.
The fuzzer then leaves the statement out, so the test did not fail every time.

**Cause.** A WITH query of about ten billion rows was computed in full. It was joined to a target whose keys were all NULL. Four things kept the job from seeing that:

| Gap | Now |
|---|---|
| A scan dropped NULL keys only if the key was its column, and not a cast of that | `JoinKeyRangePushdown` looks through a cast |
| A plain plan that took over and had bytes to repay dropped none at all | Only the repaying subplans stay as they are |
| A shared subplan ran even if none of its readers was needed | It is skipped, unless it holds a statement's changed rows, or a recursion, a patch or a repayment counts on it |
| An empty left input of a LEFT JOIN did not spare the right one, and only a scan was ever run early to see whether it is empty (seed 8300445) | Both inputs are spared, and small joins run early too |

In three runs of the seed at a load of over 100, the MERGE then took 0.2 to 0.4 s.

**Test.** `NeedlessWorkTest` has the MERGE on larger tables. `AdaptiveExecutionTest.nothingIsComputedForAJoinThatCanHaveNoRows` has four cases, which all timed out before.

**Cost.** A small join beside one of billions of rows is a stage of its own.

**Still open.** `plan-lateral-subquery-computes-needless-join` is seed 8300396. Its decorrelated plan takes the outer values for later joins from a result of an estimated 22 trillion rows, and no finished stage was empty.
Taking them from the outer table would show a subquery's conditions rows that they do not see today, where they could fail. That was not tried.
