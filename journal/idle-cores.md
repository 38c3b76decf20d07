# Windows over a hot key: lending idle cores to one task

## The problem
A key with 30% of the rows should cost less than 1.5 times an even key. Joins and aggregates meet that by
[splitting the hot key off](plans.md#a-key-with-30-of-the-rows). A window cannot be split in that way, because every row of a partition may depend on
every other, and `bench skew` had no window query to show it. It now has four. With 16 tasks, the one that gets the hot key has 5.5 times its share.

The first run, on four workers of four cores on a busy machine, gave these medians of five, hot key over even key:

| `rank` | Running sum | Sum of the whole partition | First two rows of each partition |
|---|---|---|---|
| 1.76 | 1.60 | 1.45 | 1.07 |

The last is cheap because the sort is preceded by a filter that drops almost all of the hot key's rows. In the others, the tasks that compute the window spent
36% of their time sorting, 22% writing, about 20% gathering sorted rows, about 15% in the window functions and 7% decoding their input. For most of that
time the hot task ran alone, beside three idle cores of its own worker.

## Options
| Option | Verdict |
|---|---|
| Cut the hot partition into ranges of the ORDER BY key, and correct each range by the totals of the earlier ones | Not built. It is the only option that uses more than one machine. But it moves all the rows that the naive plan moves, plus the totals, so [the byte bound](byte-bound.md) would need an allowance that it does not have. LAG, LEAD and sliding frames would also need rows from the neighbouring ranges. |
| Rewrite the hot key's window as an aggregate that is joined back | Not built. It serves only whole-partition aggregates, and ranks over few distinct values. The new join and aggregate would also be credited with bytes that the naive plan never moves. |
| **Let the task use its worker's idle cores** | Built. It moves no byte, changes no plan, and serves every window function, and also any other task that has far more rows than the rest. |

## How it works
`IdleCoreLender` offers short pieces of work to the worker's execution slots, if some are idle and no task is waiting. `IdleCoreSubtask` does a piece on the task's own
thread if no slot has started it by the time that it is needed. So a task never waits for a slot, and on a busy worker it does all its work itself, as before.

- A sort of at least 524,288 rows is a sample sort: the rows are grouped into 16 ranges of their leading sort digits, and the ranges are sorted side by side.
- `PrefetchingSortedRowReader` gathers the next megabyte of sorted rows while the window works on the present one.
- `AsyncTaskOutputWriter` encodes a megabyte of output while the task computes the next, once the task has returned 65,536 rows.

The first two have since become one [sample sort on packed rows](packed-rows.md#sorts), in which idle cores pack pages, and sort and gather the next ranges.

## The result
Sixteen quiet cores were not to be had while this was built. So the benchmark's work for each core was reproduced on eight: two workers of four cores, two million
rows, and 60% of them with one key, which gives the hot task 5.2 times its share. The other cores of the machine were busy. Medians of ten jobs, in milliseconds:

| | Before: even | hot | ratio | After: even | hot | ratio | After, a second run: ratio |
|---|---|---|---|---|---|---|---|
| `rank` | 195 | 391 | 2.01 | 151 | 223 | 1.48 | 1.55 |
| Running sum | 244 | 406 | 1.66 | 164 | 243 | 1.48 | 1.39 |
| Sum of the whole partition | 222 | 321 | 1.45 | 171 | 224 | 1.31 | 1.36 |

The even key is faster too, partly from other changes and partly because the machine's speed drifts, so only the ratios compare. `rank` is at the target, not
safely below it. [Another entry](earlier-runs-on-one-machine.md) has the runs of the real benchmark.

## Wrong guesses
- The first version grouped the rows into ranges on the task's thread. That took 17% of the task's time, almost twice what the shared sorting then took. Most of it
  was first touching arrays of 11 MB. Classifying and scattering the rows, and concatenating the columns, are now shared too.
- The hot task was expected to start sorting before the worker's other tasks had ended, and so to find no idle core. A version in which cores joined a sort late, and
  in which several shared the gathering, gave 1.57 and 1.50 for `rank`, 1.33 and 1.42 for the running sum, and 1.40 and 1.45 for the whole partition. That is no better, so it was dropped.

## What is left
The gain is limited by the cores of one worker. With 600 workers, or workers of one core, a key with 30% of the rows still costs a window many times an even key, and only
the first option would cure that. Within the task, decoding the input, packing the sort digits and the window functions are still serial, and so is copying its one large file.
