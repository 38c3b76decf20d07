# Plans for jobs that nobody tuned for

**Status: designed, not built.** Figures are measured at cbe1aa43.

## The problem
The optimizer was corrected on the night and TPC-H. On TPC-DS at scale 2 it does 0.47 of DuckDB's jobs, and DuckDB is faster on 89 of 100 queries. A few cliffs outweigh everything else.

| Cliff | Today | By hand |
|---|---|---|
| A shared WITH query computes years that no reader wants, and aggregates after a wide join (TPC-DS 4 and 11) | 45 processor seconds, 821 MB | 6 s, 57 MB |
| A join on BETWEEN, or on one key OR another, compares all pairs in one task | Over 30 s | 0.1 to 0.2 s |
| The latest value before a time, by LATERAL and LIMIT 1, at three times the rows | 12.3 s | 0.25 s |
| `to_timestamp(text, pattern)` is expanded into regular expressions | 1,900 times DuckDB's time | |
| Planning | 30 to 55% of several short jobs | |

## Choices
| Question | Choice | Instead of |
|---|---|---|
| Where do new rules go? | Those that always pay are rewrites, and the others transformations, so the naive plan has them too and promise 4 needs no change. | Physical special cases, each with its own argument for the byte bound |
| Joins on intervals | One operator that sorts its build side by the bound, within equal keys if there are any, and skips the sort if the table is stored so. ASOF is its case with one match. | Cutting intervals into buckets, which needs their lengths |
| Joins on OR | A union of equi-joins, each of which leaves out the earlier ones' matches | A join with several hash tables, which could not reuse layouts |
| Kept plans | Keep the search's choices, by the shape of the statement, and replay them on the newly bound plan. Pruning, rights and the checker run every time. | Keeping finished plans, whose literals, views and settings would all need rules for when they are stale |
| Functions | A kernel for each, found by a benchmark of every family beside DuckDB | Expansions into other functions |

The even queries of TPC-DS, but for those named here, are kept out of the tuning, to show whether the rules are general.
