# Joins that multiply are folded

## The problem
A plain query of four freight tables joined 18 billion rows where 160,681 were expected, and its rewrite took 38 ms. Counts of distinct values miss keys that are busy in several tables.
So `AggregateBelowJoin` seemed not to pay, or the guard refused it, and re-planning could not help because the rows multiply within one stage.

## What was built
A `Fold` is the eager aggregation of Yan and Larson (1995), as an operator that returns the columns of its input. Like our `PartialAggregate`, it passes rows through where they do not shrink.
Snowflake holds patents on placing aggregates below joins and deciding at run time, such as US 10,997,173. Their text was not consulted, and nobody has compared this design with their claims.

| Option | Outcome |
|---|---|
| A logical aggregate | Tried as a prototype. It left 9% of the time on STATS and 49% on the Join Order Benchmark, but asked for exchanges: costed for 600 workers, six queries more than doubled their bytes. |
| Let every accumulator take weights | Not built. It would serve DOUBLEs and variances, but every fused and streaming path would have to learn it. |
| A count of further rows, which is NULL for none | Built. A row that was not folded is no wider, and `count(*)` becomes `count(*) + sum(repeats)`. |

An exchange above may carry a row without any of its columns, for one byte. A count takes eight, so only groups of nine rows or more are replaced by one. Then no exchange carries more than its naive twin, and no guard is needed.
Extremes and counts are never folded together: the smaller groups' rows would have to be kept to stay within the bound. For the same reason a summed column is a key of its input's fold.

Uniqueness comes from the statistics of whole tables. It decides only where a fold is tried.

## The guard's exception
A transformed plan used to run on without a proof if the plain one was expected to join a billion pairs. [That is gone](bugs/plan-uncounted-join-shuffles-more-than-naive.md).

## Folds that merge nothing
Every job of the night (scale 1), TPC-H (1) and TPC-DS (2) was run on 04b6a0b5 and on 74c471ed8, with eight workers, and their plans were compared. The answers of TPC-H and TPC-DS agreed.

| MB shuffled | 04b6a0b5 | 74c471ed8 | More than before |
|---|---|---|---|
| 80 jobs of the night | 595 | 546 | `depot_accounts`, by 2% |
| TPC-H | 59.6 | 56.5 | 11 and 18, by at most 0.5 MB |
| TPC-DS | 862 | 653 | 54, 61, 64, 66 and 91 by over a tenth, and at most 0.6 MB |

The larger ones that were read trade an exchange or a stage for a small broadcast or gather. The night's wire bytes rose from 124 to 147 MB, but those that a worker delivers to itself rose from 34 to 74, since most jobs now use three or four workers. Between workers they fell from 91 to 73.

What the optimizer had made worse were folds that merged no row.
- **A key of several columns never counted as unique,** since estimates cap such groups at half of the rows. So `customer_billing`, `daily_cash` and TPC-H 9 folded both sides of a join with `exchange_rates` or `partsupp`, for a fifth to two fifths of their operators' time.
  A table's known unique keys now count too.
- **Others remain:** `trip_loads`, and TPC-DS's joins of sales with returns, whose key nobody has declared. Their folds take 9 to 24% of the operators' time. In the best of five or more alternating runs on a busy machine, `trip_loads` took 1.35 of its old processor time, query 72 took 1.41, 64 took 1.28, and seven other suspects 0.84 to 1.13.
  Each task groups its first 32,768 rows before it gives up, so the share should fall as tasks grow.

Skipping folds whose columns seem to have too many combinations was rejected: correlated columns would defeat it, and a missed fold costs a hundred times, not a quarter.
The next thing to try is to count hashes first, and build the table only once some hash has come nine times.

## Plain queries that still move more than their rewrites
Five of the seven worst queries that were found are within three times their rewrites in time and in bytes. Two are in time (2.6 and 1.8), and move four times the bytes.
- **Distinct counts over three LEFT JOINs:** 1.09 MB against 0.26. The rewrite knows that the counted ids are unique, and counts rows in their place. A transformation could, with declared keys.
- **Claims without an invoice:** 0.37 MB against 0.09. `ReduceBySemiJoin` filters the invoices by 7,190 claims, which leaves too few for [a second filter](keys-first.md#what-it-misses) by the 367 that matter.
