# Windows that many tasks share

## The problem
`x / sum(x) OVER ()` sent a whole table through one task and left its output in one partition. `rank()` over a terabyte was one task of ten billion rows.
The transformation `SplitLargeWindow` could share such a window, but by joins that moved more than the naive plan, so the guard nearly always refused it.

## Totals
| Option | Outcome |
|---|---|
| Keep the logical aggregate and join, and teach the guard | Not built. A refused broadcast would repartition both inputs, which is more than the naive plan moves. |
| Merge the states in a stage of their own, and broadcast the results | Not built. It moves fewer bytes, but the states would have moved before the results are measured, so there would be no way back within the bound. |
| Broadcast every task's states, and merge them on each worker | Built. They are measured before a byte moves, and paid for like any broadcast. If that is refused, nothing has moved. |

The states grow with tasks times workers. By calculation, 200 keys on 600 workers with 2,400 tasks take 4 GB, against the terabyte that stays in place.
Rows that come from a scan are read twice, the first time only in the columns that the totals need. Others are kept in between.

## Ordered windows
A range exchange moves exactly the bytes of the naive gather, so nothing is left to pay for what the ranges must tell each other. Those summaries are a few rows for each task.
They count as wire bytes and not as shuffled rows, as the samples for the ranges' bounds never did either.

- Summaries in task reports, as first proposed, were not built: the coordinator has no accumulators, and a sum of DOUBLEs must be carried as its exact state.
- Rankings and running totals get counts and states. Functions that read neighbours get every other range's edge rows around their own, and the ordinary operator finds its partitions among them.
- A range that is lost and sorted again could order its ties differently, and no longer have the edges that its neighbours saw. So ties are also sorted by the columns that neighbours read.
- The result claims no partitioning. A join above could otherwise have its tasks cut elsewhere than the summaries were. An ORDER BY above therefore exchanges again, as it does in the naive plan, and so does a table that is already stored in those ranges.
- Each window's bounds are filled in when its stage starts. The job's one open scheme could not serve two windows.

A hot key that the statistics miss is found in the exchange's sample, and split off as it is for a join.

## Totals that claim `single`
Two fuzzers reported a window from totals that claimed `single` and ran in several tasks. Its input was a replicated table, cut into splits.
The task planner cuts any operator that takes each row alone, whatever it claims, and an operator that needs its rows together gets all of them in one task, also from an earlier stage's many outputs.
Totals run as an inner join with a broadcast, and are planned by the same branch. The fuzzers' check already exempted such joins, and now exempts totals too.
Keeping the window in one task was rejected: no answer depends on it, and it is what the operator is there to avoid.
