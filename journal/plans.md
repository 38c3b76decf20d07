# Reading the plans

**In short.** Estimates and costs were corrected by comparing them with the measured rows and times of 62 queries.

All 40 freight templates and TPC-H's 22 queries were run with four workers in one process, and each operator's estimate was set beside
its rows and its own CPU time. The machine was busy: an unchanged plan took 365 ms in one run and 539 in the next. So versions
were timed side by side on the same four cores. Counts of rows and bytes do not depend on load.

| Found, at scale 3 | Change | Result |
|---|---|---|
| `journeys` compared eight keys of 3.9M rows, since nothing said that `shipment_id` is unique | Writers check the order anyway, so they note how many sort keys tell rows apart. Aggregates take dependent keys from a group's first row. | 448 to 95 ms in the aggregate |
| `row_number() = 1` sorted 7.8M rows in three jobs | The first row of each sorted group is picked in one pass | None sorted |
| `longest_waits` took every timestamp for a day of its own, and so kept no top rows before its exchange | Days, months and years are counted from a column's span. Top rows are also kept after the exchange. | 34 to 10 MB; 1.6M to 42,000 rows sorted |
| A ROLLUP's subtotals were taken to be as many as its finest groups | Each grouping set is estimated alone | `claim_rates`: 38 to 15 MB |
| `trip_loads` hashed 3.7M rows to probe with 1.2M | Columns of one table make no more groups than it has rows | It hashes the smaller side |
| A broadcast table of 1M rows cost 95 ns a probe, and its partitions 39 | Tables and sorts pay for outgrowing the cache | It is repartitioned |
| Joins read whole tables for a few keys | [Run-time filters](run-time-filters.md) | |

Before and after the first four changes, but for the top rows after an exchange, and the filters within a task. In CPU ms; each pair
ran at the same time.

| | Operators | Planning and running thread | Whole process, with its compilers |
|---|---|---|---|
| 40 freight jobs, scale 2 | 7,746 to 6,323 | 771 to 815 | 13,760 to 13,260 |
| | 11,525 to 9,371 | 1,038 to 1,049 | 20,850 to 20,060 |
| | 9,808 to 8,525 | 876 to 944 | 17,610 to 18,010 |
| TPC-H, scale 1 | 4,140 to 4,044 | 572 to 712 | 7,960 to 8,280 |
| | 3,309 to 3,108 | 588 to 657 | 7,010 to 6,920 |
| | 4,028 to 3,414 | 684 to 722 | 7,670 to 7,890 |

The whole process, which was still compiling, shows no gain beyond the noise. Planning became more expensive. One cause is that
the checker needs several passes to find whose keys a plan relies on; re-plans now take one, which was not timed.

## Wrong guesses, and what was left
- Knowing the keys first made `trip_telemetry` worse: it hashed 13M readings to keep the order of 1.2M trips, because it still
  expected 13M groups. The estimate was at fault, not the costs. Set against the operators' times, the constants were within a
  factor of about two, but for full sorts, which they put three times too high. That was left, as it errs towards sorting less.
- Charging only hash tables for cache misses turned about ten of the test plans into sorts or merges. Sorts miss the cache too.
- **Narrower hash exchanges** for small jobs, down to one partition: 26.3, 20.9 and 16.7 CPU seconds for 80 jobs, against 27.6,
  22.2 and 16.5. That is too little to give up outputs that are co-located with the other tables.
- **Aggregating below a join** was not built. Once dependent keys are free it would save about a tenth of two jobs, by their
  profiles. Below an exchange it would help `trip_loads`, but states that weigh less than their rows need not do so after a join has
  dropped some, so the byte bound would not hold by construction.
- **Conditions that can fail** stay above joins. In none of the 62 queries did one concern a single table.

## Against blind
`./stowage bench night --contestants aware,blind --jobs 80 --seed 2`, at scale 1 on four shared cores. Every answer was right.

| Aware over blind | Round 1 | 2 | 3 |
|---|---|---|---|
| `shuffled_bytes` | 0.42 | 0.38 | 0.36 |
| `sorted_rows` | 0.31 | 0.34 | 0.26 |
| Jobs an hour | 1.29 | 1.41 | 1.34 |

No job moved more than under blind. Of 240, 67 took longer. With eight jobs on four cores, that mostly tells what else was running.
The templates that were slower at least three times in six were run again, one job at a time, for the operators' CPU ms:

| | Slower, of 6 | Aware | Blind | |
|---|---|---|---|---|
| `anxious_recipients` | 6 | 35 | 31 | Aware hashes the larger side, so that its output is sorted for later jobs |
| `transit_bands` | 6 | 46 | 50 | The same plan |
| `ledger_export` | 5 | 30 | 28 | The same plan |
| `reused_barcodes` | 5 | 237 | 247 | Reuses no layout, and moves the same bytes; so do the next six |
| `collections_worklist` | 4 | 6 | 5 | |
| `visits` | 4 | 93 | 95 | |
| `delivery_manifests` | 3 | 36 | 35 | |
| `handovers` | 3 | 47 | 46 | |
| `new_markets` | 3 | 120 | 119 | |
| `tired_drivers` | 3 | 13 | 11 | |
| `revenue_leaks` | 4 | 25 | 31 | |
| `connections` | 3 | 36 | 44 | |

Slower twice: `customer_volumes`, `fuel_outliers`, `scanner_activity`, `settlements`. Once: `billing_audit`, `claim_rates`,
`cold_chain_breaches`, `late_deliveries`, `problem_trips`, `rated_shipments`, `service_levels`, `spoiled_cargo`, `timelines`,
`vehicle_scorecards`.

## A key with 30% of the rows
`./stowage bench skew --concurrency 1`. Only joins were split at hot keys. An aggregate's partial phase does not help when the other
keys are nearly distinct, since it is all or nothing. So aggregates are now split in the same way, together with those above them that
group by the same key.

| Skewed over even | Longest tasks' CPU, summed over stages: before | After | Elapsed, after |
|---|---|---|---|
| Aggregate | 2.4 | 1.2 | 1.30 |
| `count(DISTINCT)` | 3.8 | 1.3 | 1.49 |
| Join, grouped by its key | 1.4 | 0.9 | 1.29 |
| Join, grouped by another column | 4.8, as a broadcast | 1.1 | 0.91 |
| Join | | | 1.29 |

Each figure is from one run. The elapsed times are medians of five jobs with 16 tasks on **four** cores, which hides some imbalance;
the first two columns stand in for 16 cores. A window's hot partition is not split, nor is a hot key behind a partial aggregate that
gave up. The task that gets it [borrows idle cores](idle-cores.md) instead.

## A tenth of the memory
Scale 10 is 9.8 GB uncompressed. With four workers of 244 MB each, whole processes, which leaves operators 63 MB, all 40 jobs of
seed 3 were right. They spilled 967 MB and took 43 s, and 53 s in a second, unchecked run; with 2,500 MB each they took 35 s. All three
runs were cold, on four cores.
