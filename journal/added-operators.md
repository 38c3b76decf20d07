# Rules that add operators, and the byte bound

## The problem
The brief bounds a job's shuffled bytes by the naive plan of its query. [We had taken](transformation-rules.md#the-naive-twin) that of the transformed query, so an added operator raised its own limit.
An early aggregate that merged nothing moved twice what a real naive run moved.

## Options
The first four were reasoned, and not built.

| Option | Why not |
|---|---|
| Measure, and start again with the plain plan | The plain plan may have no slack, so this works only until the first byte moves. A join multiplies an early aggregate's wider rows after that. |
| Aggregate early only without an exchange and without wider rows | Sums and counts nearly always widen a row. A re-plan can also take away the layout that made the exchange needless, unless the aggregate may run for each task alone, which the checker cannot yet express. |
| Pay for a reducing semi join from earlier savings | Its own saving is known only after its keys were broadcast, and it usually comes in the first stages. |
| Prove that saving from a unique key and exact row counts | It would keep a small MERGE cheap, and is the one to build first. Re-plans must then know the join as optional, and drop it if its broadcast is refused. |
| Apply such rules only if the session asks | Built, since it needs no proof, and then undone: see below. `SplitLargeWindow`, `SplitJoinOnOr` and `SpreadKeylessJoin` trade bytes for parallelism, so they may never have one. |

Four rules only move or merge operators. Like the join order, they are part of the naive plan, and a wrong estimate can still make that dearer than another order would be.

## What switching them off cost
`./stowage bench night --scale 0.2` and `bench tpch --scale 0.2`, on 4 workers, against d6fb2cd8. Each is one run on a machine whose load varied, so the rates say little. All answers agreed with DuckDB's.

| | Shuffled MB, before / after | Naive MB, after | Jobs an hour, before / after |
|---|---|---|---|
| Night, 200 jobs | 289.8 / 303.3 | 2,152 | 139,860 / 100,691 |
| TPC-H, 110 jobs | 63.4 / 111.7 | 2,169 | 89,068 / 86,814 |

A MERGE of 600 rows into 600,000 that are partitioned by another key moved 15 MB, and not under 0.24. One task ran a window without PARTITION BY, or its hot key, and a join without keys whose inputs cannot be broadcast.
Those times were not measured, and neither were recurring nights.

## Why it was undone
Without `SplitJoinOnOr`, a join on OR tests every pair, which the manual rules out. A job that takes hours for that is worse than one that moves twice its bytes.
It also gave up every early aggregate, including those for which the bound can be shown.

## What was built
We had guessed that each rule needs its own proof. One guard serves all, because it compares two plans and never asks how they differ ([the manual](../docs/execution.md#transformed-plans)).
- **An upper bound on the rest of the transformed plan**, against a lower bound on the naive plan. An early aggregate makes its keys unique, so the join above cannot multiply the other input.
- **A way back that stays open after bytes have moved.** The first option above overlooked that most plain plans do have slack, and that it can be proven before they run.
  To be sure of it, the subtrees that save it run first and are not planned again. Their broadcasts count at their upper bound.
- **A count of a key's repeats.** A small MERGE into a table without a known key passed neither test, and moved 15 MB. One aggregate in place now shows how many rows the semi join can keep.

The four rules that only move operators are guarded too, so the bound is simply that of `planner = naive`, with or without `transformations = off`.
The fuzzer then found a job (seed 7153) in which rejected proposals had used up the search's budget and changed the join order. Such a job is now searched again without rules.

| Scale 0.2, 4 workers | Shuffled MB before | With the rules off | With the guard | Who lost |
|---|---|---|---|---|
| Night, 200 jobs | 288.7 | 303.3 | 289.8 | `billing_audit`, 21.6 to 22.8 |
| TPC-H, 110 jobs | 63.4 | 111.7 | 70.1 | Query 22, 6.9 to 13.6 |

A second run moved the same on the night, and 56.9 MB on TPC-H, where query 22 moved 0.4. An automatic second layout is the likely cause, which was not checked.
Jobs an hour were 154,148 before and 136,141 and 105,175 after on the night, and 137,393 before and 58,014 and 135,342 after on TPC-H. The machine's load rose from about 40 to 100 meanwhile, so they say little.
Recurring nights were not measured. One kind of job [runs on without a proof](bugs/plan-overestimated-join-shuffles-more-than-naive.md).

It also costs a second search for a job that has proposals, the counting of rows, and the first stages of a plan that gives way. `naive_bytes` is lower for a transformed job,
since the results of the plain plan's joins are never measured: 1,940 MB for the night, and not 2,234.
`SplitLargeWindow`, `SplitJoinOnOr` and `SpreadKeylessJoin` pass only in a job that saves bytes elsewhere, or with `transformations = unbounded`.
The reason for undoing the first attempt was partly wrong: without its rule a join on OR runs in one task, but `JoinBoundsSearch` still keeps it from testing every pair.
