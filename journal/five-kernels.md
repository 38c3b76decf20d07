# Five small changes to the kernels

**In short.** Five changes save 8% of the workers' time on TPC-DS. The engine was not rewritten again, because its profile is flat.

## The problem
On two warm workers the engine took 0.28 of DuckDB's processor time on the night, 0.45 on TPC-H and 0.53 on TPC-DS. In a profile of TPC-DS, filters had 11%,
hash joins 10% and hash aggregates 17%, and no single loop had much of that.

## The changes
Each was first tried behind a switch, in turns within one warm cluster. Figures are the workers' time over that without it, and one run's noise is about 2%.

| Change | Where | TPC-DS | TPC-H |
|---|---|---|---|
| A run-time filter fills a bitmap, so no store waits for a load | `ApproximateKeySet` | 1.00 | 1.00; 0.96 |
| Predicates that cannot fail are ordered by what they drop | `PredicateOrder` | 0.97 | 1.03; 0.99 |
| A join on a dense whole key takes one lookup, and packs nothing | `DenseJoinKeyIndex` | 0.99 | |
| A filtered key loses its NULL flags, and flags are read eight at a time | `RowGroupScanner` | 1.01 | |
| Sums of mixed scales are added in 128 bits | `NumericSumAccumulator` | 0.99 | |
| Together, in some runs with selective decoding | | 0.91; 0.91 | 0.94; 0.90 |

Most are within the noise by themselves. On the night they gave 0.98 and 0.99.

The final code was timed on TPC-DS at scale 2, in one cluster whose two workers ran the old and the new build and then swapped. The machine had a load of about 100.
Processor time without compilers, new over old, in rounds two to five:

| The new build on | Whole worker | Its tasks |
|---|---|---|
| The second worker | 0.91; 0.93; 0.92; 0.88 | 0.89; 0.91; 0.89; 0.86 |
| The first worker | 0.99; 0.93; 0.95; 0.91 | 0.99; 0.92; 0.94; 0.88 |

## What was left out
- **Reading eight flags at a time.** Java can do that only through `Unsafe`, and it had gained nothing.
- **Decoding only the selected rows of a page.** Picking scattered values cost what it saved: 1.00 and 0.98 on TPC-H.
- **Batches of 16,384 or 2,048 rows.** They were 5 to 8% and 2 to 15% worse.
