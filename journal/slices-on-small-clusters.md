# Fewer slices on a small cluster

**In short.** On 16 to 32 cores, small tables now have about 8 slices instead of one for each core. The night at scale 1 takes 0.55 of the processor time.

## The problem
After the engine's rewrite, the night at scale 1 cost as much as before. In a profile of eight workers of four cores, operators had only a fifth of all nodes' time. Creating and syncing files had about as much,
and so had the calls between nodes. A job that wrote a megabyte made 32 files and 64 copies. This machine's ext4 has no journal, and after many deletions it also searches long for a free inode.

## Options
| | Verdict |
|---|---|
| Run several slices in one task | Each slice is sorted by itself, so the files would stay. Not built. |
| Narrow groups on some workers, as on a large cluster | Different users' tables would then move to be joined, where today they never do. Only measured. |
| **Narrow groups that span all workers** | Chosen. A worker's slices are neighbours in the hash space, so a coarse slice lies where its fine ones do, and any two tables still join in place. |

The slice also grew from 16 to 32 MB on every cluster, since its fixed cost turned out to be about 7 ms.

## Measured
Processor milliseconds of all nodes for a job, in three successive rounds of 400 jobs, eight at a time. Each line ran once on a busy machine, the second round under a profiler, and answers were not checked.

| Slices | Round 1 | 2 | 3 | In round 3: the workers' kernel time | Their compilers |
|---|---|---|---|---|---|
| 32 | 705 | 673 | 538 | 182 | 51 |
| 16, on some workers | 563 | 421 | 318 | 53 | 42 |
| **8, on all** | 562 | 377 | 288 | 42 | 35 |

The price is that a job alone uses eight cores and not 32. One at a time, the jobs took 55 ms each; that was not compared with 32 slices. Small tables that are loaded before large ones are written again in the background.

## What gained nothing
Each worker of one cluster was given other flags, and these are its milliseconds outside the kernel for a job. Three workers with the usual flags took 68 to 81 in the first round, and 24 to 25 in the third.

| | Round 1 | 3 |
|---|---|---|
| The quick compiler only | 49 | 37 |
| Later optimizing, at 30,000 calls | 61 | 25 |
| No profiles from the training | 78 | 28 |
| A young generation of 96 MB | 74 | 27 |
| One carrier for virtual threads | 65 | 25 |

The compilers take about 17 s of each worker's first 400 jobs, and a quarter of all nodes' time in the second 80 jobs at scale 10. No method stands out. None of these lowered that
without slowing the operators: less unrolling, shorter vectors, no multiversioning of loops, no type speculation, fewer traps, and never inlining any of the 1,030 methods that loop over a batch.

## What is left
A job makes 87 calls to workers: 36 to open exchanges, 16 for copies, 14 for tasks, and 15 to confirm its holders and end it. They cost about a millisecond each, and the profile is flat.
The coordinator and the catalog take 55 ms, and the compilers 35 to 50.
A job at scale 0.01, on four workers of four cores, still took 133 ms in its second 400, against a goal of 50: workers 88, of which compilers 20, the coordinator 23 and the catalog 22.
