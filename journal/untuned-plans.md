# Plans for jobs that nobody tuned for

**In short.** General rules halved the workers' time on TPC-DS and left 18% of its exchanged bytes. Most of that is two queries. On the queries that were kept out of the tuning, they save a tenth of the time and 31% of the bytes.
[Joins without keys](searched-joins.md), [kept choices](kept-choices.md) and [functions](functions.md) have entries of their own.

## The problem
The optimizer had been corrected on the night and TPC-H. At cbe1aa43 it did 0.47 of DuckDB's jobs on TPC-DS at scale 2, and DuckDB was faster on 89 of 100 queries. We ran each query alone, sorted them by processor time
and bytes, and read their EXPLAIN ANALYZE. We read only the odd queries and 4, 12, 40, 66, 72 and 90, and saw the others only as a sum.

## What the plans alone gain
Four workers of two cores ran 7b34d893 throughout. Only the coordinator took turns, between that build and one with the rules up to 7174fb7c, before its last small corrections. Each query ran alone, as a SELECT, and gave the same rows
under both. Times are the workers' processor seconds in two turns on a busy machine, each the better of two runs. Bytes are `wire_bytes`.

| Queries | Time before | After | MB before | After |
|---|---|---|---|---|
| TPC-DS 4 and 11 | 33.6, 32.5 | 3.6, 3.4 | 824 | 51 |
| The other 56 for tuning | 23.1, 22.8 | 18.5, 18.2 | 136 | 86 |
| **The 45 held out** | 14.0, 13.5 | 12.7, 12.1 | 78 | 54 |
| The night at scale 1 | 4.6, 4.1 | 4.1, 3.9 | 55 | 55 |

No query took a fifth more in both turns. DuckDB takes 22.6 s for all of TPC-DS, against our 34. What is left is in scans and in NUMERIC kernels, and not in the plans.

The rules were not timed one by one over the whole set. These are the jobs in which each is the main change, in ms and MB:

| Change | Job | Time | Bytes |
|---|---|---|---|
| An OR above an aggregate filters below it by what it implies. That is how the readers of a WITH query are combined. | 11 | 10,800 to 910 | 292 to 15 |
| That, and a NUMERIC divided by a constant cannot fail, so it may be summed below a join | 4 | 22,300 to 2,600 (5,000 with the first alone) | 532 to 37 |
| Sums that read two inputs are factored (`FactoredSum`) | 59; `trip_loads` | 985 to 340; 190 to 160 | 6.3 to 1.7; 4.2 to 4.3 |
| Join keys of different relations are independent | 72 | 810 to 460 | 13.9 to 0.5 |
| Groups are estimated from the rows that a join matches, and wide rows try a partial aggregate | 47 | 1,135 to 690 | 5.9 to 1.9 |
| `SplitGroupingSets`, with an early aggregate | 67 | 3,870 to 2,620 | 21.5 to 4.6 |
| `MergeTotalsOfOneTable` | 9 | 1,120 to 860 | |
| `SetOperationAsJoin` | `new_markets` | 237 to 212 | Its sides are too alike for a broadcast on four workers. |

## Choices
- **Rules are logical.** Those that always pay are rewrites, and the others [transformations](transformation-rules.md). So the naive plan has them too, and neither the byte bound nor the checker changed.
- **A rule may read a subplan twice** (`RereadSubplans`). A plain scan is repeated, and anything else becomes a shared subplan, since a LIMIT or a window may pick other rows the second time.
  At first every read was costed in full, which overcharges a rule that rereads a large join. Now only the first is. At first a repeated scan also kept its column ids, and the checker refused that.
- **A transformation that saves no exchange must save a quarter of the cost,** and no longer half. Using all of eight cores in place of one saves only 41% in the cost model, so a half would never have spread anything on a small cluster.
- **A large window is cut by a function of its sort key** (`SplitLargeWindow`), whose steps are the leading bits of a DOUBLE. Bounds from statistics would fail for the usual case, a rank by a computed sum, and a job can sample only one range exchange.
  LAG, LEAD, sliding frames, running sums of DOUBLEs and orders by text still run in one task. So do values that lie within a five-hundredth of each other, unless they are stored whole numbers or times.

## Wrong guesses
- Query 72 seemed to need only independent keys. Its estimate then rose to 5.6 million rows for 4,228. A compound key was assumed to find every row of the larger side, although that side had every combination of its values.
- Query 39 seemed three times as fast with the new filter. Its first timing had been on cold workers, and it gains nothing.
- Assuming that several keys halve the rows did not make query 47 aggregate before its exchange, since eight tasks would each still find most groups. It took a further allowance of 15% for a partial aggregate, which turns itself off when it is useless.
- The first split window took the greatest of the ranges' dense ranks, and not their sum. Both fuzzers found that at once.

## Not built
- `settlements` and `service_levels` gain nothing that we could tell from noise. The first needs to know that invoices are unique by a key that they are not sorted by. In the second the join is 5% of the time.
- Query 95 shares 13 million rows whose readers ask only whether a key exists. The subplan could be made distinct, and its join a semi join.
