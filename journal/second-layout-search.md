# Second layouts in the search

**In short.** Each second layout is a group of its own in the memo, and a layout that lags is an ordinary UNION ALL with the rows it lacks. Workers,
the plan's wire format and the byte bound did not change. Layouts of stored joins would pay on the freight night, and [were built later](stored-joins.md).

The problem: more than half of the freight night's exchange bytes were base tables, moved on the same keys in every round. A table can now have
further layouts, and the optimizer must choose among them without ever mixing them up. [docs/optimizer.md](../docs/optimizer.md#second-layouts) shows the result.

## How a scan names a layout
| Option | For | Against |
|---|---|---|
| A derived table name in `Scan.table` | Nothing below the optimizer changes | Names would have to be parsed. Statistics, unique keys and rights belong to the base table. |
| A field of the physical `TableScan` only | The logical plan stays pure | Re-planning starts from a logical plan in which the remainder has already run, so a logical scan must be able to say "the layout only" |
| **A typed `TablePart` in `Scan`, with the base table's name and field positions** | Estimates, facts and key ranges work unchanged | Code that rebuilds a `Scan` can drop the part |

These were compared on paper. We took the third, and the first at the edge: the coordinator sends each part as a table of its own (`Scan.asStored`). So a worker of the previous release
can read a layout. A dropped part is caught by the checker, and the plan encoder refuses a part that was not converted.

## One group for each part
A group's offers keep partitionings and orders in separate lists, and the scan rule used to take the first partitioning with any of the orders. With two layouts that claims one's order
with the other's partitioning. Now the offers of a scan's group are only hints for the operators above. A scan claims what its own files have, and each part is a separate group.

We did not add layouts as further *expressions* of the scan's group. The search tries only one expression of each group in its first pass, and later passes depend on the budget.
A large job would then miss a layout that the operators above had already been told about. So layouts are alternatives of every pass (`SecondLayoutScanRule`).

## A layout that lags
The remainder must be repartitioned, and an exchange may stand only directly below an operator that the naive plan also feeds through one. A union at the scan is therefore useless if
a projection lies between it and the join. We could have allowed the exchange lower down and paid for it from the job's savings. But then a stage that has not started could no longer always fall back
to repartitioning at no loss, and [the byte bound](byte-bound.md) rests on that. So filters and projections are repeated in each part instead, and the union stands at the top. A join with a replicated
or broadcast input has a naive twin too, so the remainder may also move below one.

A union normally loses all facts, such as unique keys. The search treats this one as the table, so the checker has to prove the same by itself. It does so only if all parts have
the same projections, and at least the conditions of the layout's part.

A layout that is up to date is read alone, and the plan then lists the table's data version. The alternative, always planning a remainder, costs every job a stage and a wave for no rows.
A job that keeps going stale is planned without trusting contents, and then gets the remainder, which no INSERT can invalidate.

The choice is fixed once the job has begun, since Begin pins only the layouts that the first plan names. Re-planning may still move any part.

## Hot keys and NULLs
At 600 slices, a customer with 2% of the rows has twelve slices' worth, and stored files cannot be split at run time. A layout therefore omits each value of its key that has more than two average slices of rows.
Those rows are read from the table, as a third part, unless the filter rejects them. They pass through an exchange, where the existing hot-key split finds them: in `AdaptiveExecutionTest`, a join
whose omitted key has 160,000 of 200,000 rows shuffles under 1,000 bytes. A window's hot key still goes to one task, as it does without a layout. A layout whose largest slice is over four
times the average, and over a million rows, is not read at all. That covers layouts of several keys, which omit nothing.

The price is a scan of the table for the third part. Storing the omitted rows in files of their own would avoid it, and was not built.

## Skipping by date
A table's rows usually arrive in the order of their dates, so a scan for one month skips most row groups. A layout sorted by another key reads them all. Scans were costed at their full size before, because there was no
choice to make. Now `ScanPruningEstimator` estimates the share that is read. No statistic says how well a column is clustered, so it *assumes* that the table's own files are clustered by every
DATE and TIMESTAMP. If that is wrong, the error is at most 0.5 ns a byte against 8 ns a byte on the network, so a layout is wrongly passed over only for filters that keep under about 6% of the rows.
The same estimate lets a lookup by the layout's key prune partitions. No existing plan test changed.

## Planning time
`./stowage bench planning --jobs 1500 --second-layouts N`, at 388d0cd6, on a machine with a load of 60 to 90 on 32 cores. Every table gets N layouts of all its columns, and half of them lag.

| Layouts of each table | p50 ms | p99 ms | Slowest ms | Jobs that used up the budget | Geometric mean of cost |
|---|---|---|---|---|---|
| 0 | 9 | 92 | 165 | 530 | 4.93e11 |
| 2 | 17 | 92 | 203 | 618 | 4.07e11 |
| 4 | 26 | 107 | 187 | 694 | 3.52e11 |

The budget caps the tail, so layouts raise the median and hardly the p99.

## What remains on the freight night, and whether stored joins pay
Freight at scale 1 on 8 workers at 388d0cd6, four rounds of 40 jobs, one job at a time under EXPLAIN ANALYZE. This was before there were logical transformations. We added by hand the layouts of base tables
that EXPLAIN proposed, merged into 11. Then we emulated four stored joins as ordinary tables, and rewrote their four jobs by hand. The answers of this experiment were not checked.

| | `wire_bytes` a round | Sorted rows a round | One copy on disk (the tables have 281 MB) | Building, with the second copy | Rounds to repay |
|---|---|---|---|---|---|
| No second layouts | 75.4 MB | 1.88 million | | | |
| 11 layouts | 40.1 MB | 1.83 million | 119 MB | 194 MB | 5.5 |
| And 4 stored joins | 17.9 MB | 2.14 million | 120 MB more | 197 MB more | 8.9 |

Of the 40.1 MB, 22.2 are results of co-located joins, which no layout of one table can help. Another 13.4 are earlier jobs' outputs, which are new in every round, and the rest are mostly range sorts and windows.
Sorted rows hardly fall. Three jobs stop sorting, but `new_markets` starts to: it sorts the other input of its set operation, in order to stream along the layout.

| Stored join | For the job | On disk | Saved a round | Saved for each stored byte |
|---|---|---|---|---|
| `invoices` and `shipments`, by invoice | `billing_audit` | 8 MB | 3.3 MB | 0.41 |
| `legs` and `parcels`, by vehicle | `trip_loads` | 57 MB | 11.2 MB | 0.20 |
| `legs` and `shipments`, by lane | `lane_performance` | 34 MB | 6.1 MB | 0.18 |
| `parcels` and `shipments`, by customer | `customer_volumes` | 22 MB | 1.6 MB | 0.07 |
| For comparison, the 11 layouts | | 119 MB | 35.3 MB | 0.30 |

**Stored joins pay, but only with a second 30% of disk, and only if their tables stay unchanged for nine rounds.** They remove more than half of what layouts leave, so the target of 17% of the old bytes is unlikely to be met without them. Within the default
budget only the first would displace a plain layout. Aggregating below the join should take about half of the savings of `trip_loads` and `customer_volumes` at no cost in disk.

They [were built later](stored-joins.md). These were the obstacles. A stored join depends on the data versions of two tables, so an INSERT into either leaves a remainder that is itself a join. The search must match it against a set of relations in the
join graph, and the naive twin must still run the join. The catalog, the checker and the choice of layouts all knew only layouts of one table.

## Wrong guesses
- We expected every proposed layout to remove its exchange. In 98 proposals for random queries two did not: the scans were filtered to a handful of rows, and the search rightly kept the table. A proposal now
  needs four estimated rows for each partition, and `SecondLayoutPlanningTest` plans again with every proposal.
- The first tests through SQL expected a lagging layout to be read on 5,000 rows. It was not: the exchange of the remainder has the fixed cost of a stage, just like the exchange that it replaces.
