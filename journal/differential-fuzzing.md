# Differential fuzzing

**In short.** Random jobs on random layouts run under every planner, and every operator's claimed properties are checked against
its rows.

## The problem
An exchange that is wrongly skipped gives a wrong answer only for some layouts and some rows, and the job runner changes
plans as they run. Plan tests see neither. So random jobs run on production workers, under every planner, against DuckDB.

    scripts/fuzz SEED [JOBS [THREADS]]    # a seed is one cluster, four tables and 20 jobs; alone, it repeats those
    scripts/planted-bugs                  # can the fuzzer fail at all?

A seed repeats tables, jobs, settings and the message at which a worker dies, but not the timing of threads.

## Decisions
**Operators prefer the keys of earlier layouts.** Each relation of a random query remembers the keys that it was last routed and
sorted by, even across operators that destroy the layout. The next operator asks for those keys, or a part of them, or the same in
another order. This was reasoned, and not compared with uniformly random keys.

**One right answer.** LIMIT and row-counting windows order by all their columns, so only identical rows tie. DOUBLEs are
halves, whose sums are exact in any order. No expression can fail or tell -0.0 from 0.0. So errors, STDDEV and the rounding
of quotients are left to the tests of `columns` and `execution`.

**Adaptations are read off the plans**, by comparing the first with the one that ran; production code has no hooks. A position in
the plan is identified by the leaves and the number of joins, aggregates and windows below it, which shared subplans can blur.

**DuckDB runs with its optimizer off, one per thread.** With one per seed, 4 of 12 threads in a stack dump were starting or
stopping it. DuckDB was wrong once: in `INSERT INTO t ... UNION ALL SELECT ... FROM t` it read its own new rows. The
oracle now inserts in two steps, and both copies of a table are compared after every write. Its file cache was suspected
first, wrongly.

## Bugs found
| Where | Bug | Shown by |
|---|---|---|
| search | A materialized output whose padded NULLs lie anywhere was cut into finer partitions by key, which would lose them | checker, after some 12,000 jobs |
| search | A range table that was never written offered its open scheme as a routing | checker |
| runner | Once a replica was found missing, finished stages that had used it were checked as if it never was one | sound plan rejected |
| checker | It refused rows that the runner aligned below a top-N per group | sound plan rejected |
| checker | Of a column's contradictory constants it tried only the first to link two routings | sound plan rejected |
| sql | Calcite's general decorrelator threw on independent subqueries nested in a correlated one | internal error |
| storage | Opening a store failed if a temporary file vanished meanwhile, as when a worker is killed in-process; a race, with no test of its own | restart failed |

None gave a wrong answer. One failure was a mistake of the fuzzer: a join against a broadcast may run as several tasks though it
claims `single`, if its files have no common holder and nothing above needs the rows together. That case is exempt.

## Planted faults
Twelve, in `scripts/planted`, each run for at most 2,000 jobs with the plan checker muted. The fuzzer caught all twelve,
and the checker, which only logged, objected under all twelve too.

| Fault | Seed | Caught by |
|---|---|---|
| `>=` makes an equivalence | 2 | a routing claim |
| `-x` is taken for `x` | 0 | the writer's own check |
| RANK makes a key | 8 | a recorded key |
| An outer join keeps its side's key | 11 | a recorded key |
| Padding keeps constants | 28 | the answer |
| Routing keys match in any order | 11 | an internal error |
| NULLS FIRST equals NULLS LAST | 34 | an order claim |
| Padded NULLs stay together | 7 | the writer's own check |
| A materialized output's NULLs are always together | 34 | the writer's own check |
| A full merge join keeps order | 0 | an order claim |
| Any routing serves an aggregate or window | 9 | the answer |
| An unread sort key is skipped | 0 | the writer's own check |

The first generator **missed** the negation in 2,000 jobs: it seldom negated a key and then dropped the original. Such
projections were made more frequent, and all twelve were run again.

## Long runs
On a shared machine, 12 threads ran 6,000 jobs in 54 s, warm-up included. A job is four runs.

| Command | Code | Jobs | Result |
|---|---|---|---|
| `scripts/fuzz 100000 100000 12` | 893ea67 | about 13,000 | two seeds failed (the materialized NULLs and the vanishing temporary file); stopped |
| `scripts/fuzz 200000 100000 12` | 8b1d96d with those two fixes | 100,000 | none wrong, in 1,234 s |
| `scripts/fuzz 300000 100000 16` | 0df8a4f, after every fix above | 100,000 | none wrong, in 428 s on 16 cores |
| Ten parts, with seeds from 700000 | 4fde0d1, with [the new front end](sql-front-end.md) | 125,000 | none wrong, in 106 to 170 s a part on 8 cores |

The second was pinned to 12 cores of a machine at a load of about 100. Of its 400,000 runs, 250,000 gave rows. After a
crash, 6,033 repeated tasks and 2,009 needed a new attempt.

| Runs with | Elsewhere | Below a skipped exchange |
|---|--:|--:|
| a refused broadcast | 3,357 | 2,712 |
| a broadcast found after measuring | 4,143 | 5,046 |
| rows counted to prove a bound | 898 | 707 |
| a changed width | 9,076 | 2,064 |
| a hot-key split | 879 | 747 |
| sampled bounds | 22,521 | 3,263 |
| aligned holders | 2,801 | 4,093 |
| a missing replica | 356 | 299 |
| spilling | 15,525 | 2,006 |

The second run is older than the fix for the missing replica, 3fe7e44, and did not meet that bug, which showed in seed 58 of the
test command. So 100,000 clean jobs do not rule out a rare combination.
