# A model's attempt to break the new engine and plan rules

**In short.** A model that had written none of the code read much of what is new since 7b34d893, and ran about 6,700 jobs on a real cluster of two workers.
It found one silent change of meaning and one use of unbounded memory. Both are fixed. No job fell back to the naive plan.

## Found and fixed

**An alias `asof` became an ASOF join.** `FROM t asof JOIN u USING (k)` was an equi-join in cbe1aa43, as it is in PostgreSQL. It had become a join to the nearest row, also in stored views, and only the changelog warned of that.

| Option | Outcome |
|---|---|
| Always read it as an alias | Somebody who knows DuckDB's `t ASOF JOIN u USING (k, at)` silently gets an equi-join |
| Always refuse it | Stored views stop working, and so do programs that plainly use the alias |
| **An alias in a stored view, or if the statement has `asof.column`; otherwise 42601** | Chosen. Nobody gets other rows, and the table before ASOF needs an alias. |

`OlderViewTest` and the binder's case files hold this.

**A searched join kept every computed bound, and counted eight bytes for each.** A join of 146,000 rows on `a.x >= repeat(b.x, 2000) AND ...` ran workers of 450 MB out of heap again and again, until its timeout.
By reading, each bound on a text column also copied that column. `JoinBoundValues` now uses columns as they are, computes equal expressions once, and stops at an allowance that is reserved with the hash table.
Beyond 256 bytes of computed text for an average row, the join tests every pair, as it did before there was a search. That query therefore still times out, but in bounded memory.
Cutting the texts to a prefix would keep the search, and was not built. `JoinBoundValuesTest` holds the limit.

## What was tried

The main tables had 150,000 to 650,000 rows, with deletion vectors, appended runs, NULL keys and a hot key. Their values included both ends of each integer type, NaN, infinities, -0.0, runs of NULLs,
NUMERICs of mixed scales and over 38 digits, and texts of 96 KB. PostgreSQL 15 was the reference unless the table says otherwise.

Most runs used a temporary build with splits of 8,192 rows, a random coding level for each write, and assertions on, so that lent arrays were overwritten. The later ones also coded exchanges at random levels.
Workers had 400 MB to 1.5 GB, and about 100 jobs spilled.

| What | How much |
|---|---|
| Aggregates, DISTINCT, windows, set operations, and OR, interval, ASOF and outer joins; a lagging layout and a stored join | 82 written queries, with the default planner, with every transformation forced, and most of them with the blind planner |
| Random nestings of those operators, two or three deep | 700 queries under two settings each; PostgreSQL timed out on one |
| Random arithmetic, casts and date functions at the ends of their ranges, under aggregates and windows | 1,000 queries on 20,000 rows; overflows had to fail on both sides |
| Factored sums with NaN, infinity and overflow | 52 queries |
| UPDATE, DELETE and MERGE on OR, windows and EXCEPT; a closed view | 7 changes and 8 queries, with every transformation forced |
| Recurring queries whose literals are equal, different or NULL | 35 queries |
| Regular expressions with groups, anchors and flags | 350 patterns on 400 texts |
| `to_date`, `to_timestamp` and casts of text, against 7b34d893 | 3,469 statements, with equal values and error codes |
| Texts of 64 to 320 KB, and tables of 6 and 20 million rows | About 20 queries whose counts follow from their data |

The only other differences were not bugs: `min` may return 0 or 0.00, and `upper` follows the C collation.

## Slow, but right

- An ASOF join without keys of 6 million rows to themselves took 38 s on workers of 450 MB, and 5.6 s on workers of 1.5 GB, on a busy machine.
- A join of that table to itself on an interval took 9.5 s, and over 30 s with the small splits. The likely cause is that each split searches its own blocks of a broadcast that does not fit in memory.
- `regexp_replace(repeat('a', 200000), 'a|a*b', 'x', 'g')` reads to the end of the text for each match, so it takes quadratic time. It can be cancelled.

**Not tried:** faults during these queries, more than two workers, and the upgrade of a real cluster that has such a view. Whether a forced rule applied was not checked for each query.
