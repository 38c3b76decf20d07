# Fewer passes in the streaming operators

**In short.** The streaming operators take 0.51 to 0.62 of their time at cbe1aa43. The goal of a quarter was missed. Windows became three times as fast and expressions twice,
but merge joins and stream aggregates gained little.

## The problem
[Narrow vectors](narrow-vectors.md) had made single kernels fast, and yet these operators still took 0.79 of their old time in a cluster. So we counted the passes that a row meets.
A scalar pass costs 0.3 ns, one on the vector units 0.1, and one in which each row waits for the one before 1.2. A row of `journeys` met about 25 passes.

## The roofline
The profiles are of 80 jobs of the night at scale 5 and seed 421, one at a time, on two warm workers of two cores. The machine was shared and overloaded. Between the first and the last profile
of nearly the same code, an operator that nobody had changed became 30% slower, so the table has both.

| Phase | Million rows | cbe1aa43, ms | 2ee9f2dc | Now | ns a row, in the same order | Floor |
|---|---|---|---|---|---|---|
| Expressions | 128 | 1,100 | 791 | 341 to 432 | 8.6, 6.2, 2.7 to 3.4 | 1 |
| Merge joins | 78 | 700 | 490 | 480 to 536 | 9.0, 6.3, 6.2 to 6.9 | 3 |
| Stream aggregates | 61 | 2,228 | 852 | 822 to 1,064 | 37, 14, 13 to 17 | 8 |
| Windows | 43 | 1,632 | 1,238 | 388 to 447 | 38, 29, 9 to 10 | 5 |
| Finding whole runs, now for windows too | | in the above | 656 | 379 to 487 | | |
| Top-N of groups | 23 | 356 | 306 | 268 to 323 | 15, 13, 12 to 14 | 5 |
| Metering and limiting batches | 956 | 660 | 677 | 497 to 574 | 0.7, 0.7, 0.5 to 0.6 | 0 |
| Coalescing, and filters outside scans | | 540 | 658 | 487 to 610 | | |
| **Sum** | | **7,216** | **5,668** | **3,662 to 4,473** | | |

An operator is charged for the lazy columns that it reads first. That moved about 150 ms of gathers from finding runs into the aggregates.

## What each change gains
The changes were profiled in two groups. Each line is the part of the profile that only that change touches, in ms.

| Change | Where | Before | After |
|---|---|---|---|
| A window's pages end with a partition and stay lent. Positions have 32 bits, and short sliding extremes compare shifted copies. | The window of `cold_chain_breaches`, with its runs | 179 | 76 |
| LEAD and LAG copy the page, and look up only its edge | The window of `longest_waits`, without its runs | 87 | 18 |
| Text keys are compared in passes without branches, so their cache misses overlap | The windows and runs of `visits` | 462 | 244 |
| CASE and COALESCE blend cheap branches. NUMERICs of mixed scales are computed at one scale, beside the scales that they show. | The projection of `ledger_export` | 153 | 34 |
| Rows that were held back stay a lazy prefix (`PrefixedColumn`), and runs are aggregated on codes | The runs and the aggregate of `journeys` | 206 | 118 |
| A join without a residual condition lists its output in one pass | Listing pairs in merge joins | 114 | 54 |
| Top-N tests a dense array of thresholds before it offers a row | `longest_waits` | 157 | 94 to 129 |
| Run-time filters keep the keys' codes | Collecting keys | 77 | 17 |
| Deviations of NUMERICs use the vector kernels | The projection of `vehicle_scorecards` | 46 | 18 |

These are lines of `bench features`, as the best of four or five runs on warm workers. The sorts and hash tables changed in between too.

| Change | Line | Before | After |
|---|---|---|---|
| DOUBLEs are compared on the vector units, and a frame's rows are found by leaps | median; percentiles | 297; 731 | 164; 432 |
| `mode` takes the greatest count instead of sorting again, and GREATEST blends | mode | 227 | 108 |
| `string_agg` has no partial aggregate, and sorts words instead of objects. It now sends the key with every row. | unordered; ordered | 1,395; 1,524 | 543; 793 |
| Months are added once for each day | add a month | 123 | 33 |

`bench features` itself runs each line only four times on new workers, so it also counts their compilers. It gave `string_agg` 1.0 and 0.8 times DuckDB's time, three DISTINCTs 1.8 and ROLLUP 2.0.
Percentiles (3.5), the median (8.7), `mode` (8.0), `stddev` (7 to 8.5) and `corr` (6.5) still miss the target of twice. The first three sort where DuckDB selects, and the others keep exact sums.

## A window with a hot key
The hot task now classifies its rows on idle cores, and does not split a range of equal keys again. The builds took turns on a quiet machine, with four workers of four cores. These are medians of eight jobs, in ms.

| With the hot key | 2ee9f2dc | 2993bce3 | Its ratios to the even key |
|---|---|---|---|
| `window_rank` | 133, 144, 132 | 139, 125, 126 | 1.25, 1.59, 1.23 |
| `window_running` | 152, 152, 142 | 134, 153, 126 | 1.17, 2.23, 1.21 |
| `window_whole` | 213, 213, 201 | 127, 138, 123 | 0.99, 2.16, 1.05 |

In the second run the even key's jobs shuffled nothing and took 64 to 79 ms, presumably through an automatic second layout. The same happened in two runs of the older build. `--layout-budget 0` rules that out.

## What went wrong
- **A running sum of DOUBLEs depended on where batches ended,** in its last bit, from 47080173 to 2993bce3. The result for earlier pages stood in for their terms, which is right only for exact types.
  The window test had wide vectors only, lent none, and checked 60 rows of each case. It now also compares every row under two batchings, and that found the fault.
- `Math.max` over an array was expected to run on the vector units. It does so only together with `Math.min`, as in `CodeRange`. No loop that mixes `boolean[]` with `int[]` does.

## Not built
| Option | Why |
|---|---|
| Aggregating `journeys` and `trip_telemetry` below their joins | Rewritten by hand they took 9 to 23% less, but only without the upper aggregate, which needs a unique key. |
| Metering by a lower bound, from the shortest text and no count of NULLs | It would save about 160 ms, and leave less room under the byte bound for broadcasts. |
| A merge walk without branches | Its steps would wait for each other, for an estimated 2.3 ns each. The walk now takes about 3 ns for each key. |
| The Vector API | Gathers, listing rows and NULL flags are about 900 ms. It would also turn off part of the ahead-of-time cache. |

## What is left
No method has more than a tenth of the time. About two fifths are spread over work that is done for each column of each batch, such as making small objects.
A partly sorted aggregate still hashes every segment of more than 1,024 rows, which is half of its time in `settlements`.
