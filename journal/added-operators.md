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
It also gave up every early aggregate, including those for which the bound can be shown. The bug is open. Each rule needs its own proof or its own guard, starting with the second and the fourth option.
