# Aggregating before a join that moves nothing

**In short.** An aggregate is charged for its keys, so a join with many matches for each row is aggregated first. No operator was added, and the upper aggregate stays.

## The problem
Many jobs join a table to its details and group by the first table's columns. Six such jobs of the night, rewritten by hand to aggregate the details first and drop the upper
aggregate, saved 7% of the workers' time at scale 10. `AggregateBelowJoin` proposed such plans, but they saved no exchange, and under a quarter of the estimated cost.

## What there is to gain
A logical plan may not rely on a unique key, so the upper aggregate must stay. Where keys are unique it compares nothing, and the checker already verifies that.
Milliseconds of tasks at scale 5, as medians of seven runs in turns on a busy machine:

| Job | Matches for a row | As planned | Details first, by hand |
|---|---|---|---|
| `journeys` | 4.6 | 367 | 365 |
| `trip_telemetry` | 11 | 510 | 482 |
| `trip_loads` | 8.5 | 477 | 413 |
| `service_levels` | 9 | 314 | 221 |
| `customer_billing` | 21 | 210 | 144 |

Without its upper aggregate, `journeys` took 260 against 327. A transformed plan is also searched twice, which costs a small job what it gains.

## The costs
A sorted aggregate took 11 to 12 ns a row with one key, 21 with four and 30 with eight. The model charged 4 for any number. These changes were tried on the night's 40 jobs and the 103 of TPC-DS:

| Change | Plans that changed |
|---|---|
| A transformation must save a quarter of the cost without exchanges | None |
| It must save 15% | `customer_billing`, and five of TPC-DS |
| 8 ns for a row of a merge join, and 1 ns for each key of a sorted aggregate | `customer_billing`. But `shipment_loads` began to hash, and six others changed. |
| 3 ns for each further key, in every aggregating operator | `customer_billing`. But three of TPC-DS gathered their rows, since partial aggregates became dearer. |
| **3 ns for each further key, once for a logical aggregate** | Only `customer_billing`, to the plan in the table above |

## Not built
- **`trip_loads`** is estimated to have 1.2 million groups, and has 220,000, because a filter on time also narrows the ids. No cost could choose its better plan.
- **`service_levels`** counts distinct values, which takes two aggregates. A rule that moves both would save an estimated 11% of its cost, and so not be chosen.
- **Fusing the join and the aggregate when they run.** The join's output would not be weighed, which the byte bound needs.
- **Senders that bucket by a sorted probe's ranges,** so that `SortedProbeJoin` need not pack again. That packing has 0.4% of the night.
