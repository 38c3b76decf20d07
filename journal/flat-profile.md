# Looking for the next large cost on one machine

## The problem
The night at scale 1 ran at 1.03 times DuckDB against a target of 1.5, at scale 10 at 1.8 against 3.5, and TPC-H at 0.63 against 1. The cores are about 90% busy in
all three, so a third to a half of the processor time would have to go. **No cost of that size was found.** This entry lists where the time goes, the changes that
saved a tenth or so of it, and those that saved nothing.

## How it was measured
All eight processes were profiled with async-profiler, with four workers of four cores and `2g`, and eight jobs at a time: the night at scales 1 and 4, and TPC-H at
scale 1. Scale 10 was not profiled. The machine was so busy that the same round cost from 45 to 80 CPU seconds. So two builds or two sets of flags were never compared
between runs. They ran **in the same cluster**, on different workers, which do equal shares of the same jobs. Workers with the same build differ by about 3%,
so smaller changes were judged by the profile of the code that they touch, summed over two workers each.

## Where the time goes
| Share of all processes' time | Night, scale 1 | Night, scale 4 | TPC-H, scale 1 |
|---|---|---|---|
| Tasks: scans, operators, writing files | 45% | 48% | 48% |
| Partitioning and encoding exchanges | 7% | 7% | 5% |
| Coordinator | 8% | 5% | 13% |
| Catalog | 8% | 5% | 8% |
| JIT compilers, after 480 jobs, 80 jobs and 132 queries | 7% | 10% | 10% |
| Garbage collection | 4% | 9% | 3% |
| The rest: the workers' calls, and syncing and copying files | 21% | 16% | 13% |

No method of ours has over 5% of the night. At scale 1, the system calls that create, write, sync, rename and delete files are 11% of a worker's time, since every job
writes 16 files three times. The coordinator and the catalog are flat: planning is about a quarter of the coordinator, and decoding and applying the log a sixth of the catalog.

**The number of tasks is the largest lever that was found.** Two clusters ran the same 600 jobs at scale 1 at the same time, one with 16 slices and one with 8 (and two cores a
worker). After the first round, they took 230 and 204 CPU seconds: 11% less for half as many tasks and files. The default was left alone, because with 8 slices a job that runs
alone would use half of the cores. Merging neighbouring slices only while the data is small would keep both, and is not built.

## The training was too short: about 10%
A worker's first 120 jobs cost more than twice as much as later ones, and its compilers were still busy after 700. The [ahead-of-time cache](warm-up.md#an-ahead-of-time-cache)
holds profiles only of methods that became hot in the training, which ran 25 jobs once. CPU seconds of four workers in one cluster, each with its own cache:

| Training | Night, jobs 1-120 | 121-240 | 241-360 | 361-480 | Then TPC-H, 1-66 | 67-198 |
|---|---|---|---|---|---|---|
| As it was | 27.6 | 12.7 | 11.7 | 10.5 | 6.1 | 9.5 |
| One round, compile thresholds x 0.1 | 28.1 | 12.6 | 11.3 | 9.9 | 5.7 | 8.6 |
| **Three rounds, thresholds x 0.2** | 26.6 | 12.3 | 10.3 | 9.3 | 5.5 | 8.2 |
| Three rounds, thresholds x 0.05 | 27.0 | 12.0 | 10.5 | 9.1 | 5.5 | 8.2 |

After the first 120 jobs, the chosen row saved 10% here, 10% in a second run and 3% in a third. Eight rounds at the usual thresholds saved 9% in one run. Compiling from the cache eagerly at
the start saved 11% in one run and 1% in another, and was left off. The training's tables and jobs still share nothing with a benchmark. On two cores it takes 77 s, where it took 63.

## A tenth of the memory
The guess was that spills would be the cost. At scale 4, workers of `512m` spilled nothing from their operators, which mostly stream, and writing task outputs to disk was under 2% of their time.
The collector took 19%, copying the same task outputs and hash tables between survivor spaces that overflowed anyway. For 160 jobs on workers of `700m`:

| | Collector, CPU s | Whole worker |
|---|---|---|
| As it was | 8.8 | 60.2 |
| Two collector threads for four | 8.6 | 59.5 |
| Promoted at the second collection | 7.2 | 56.7 |
| **Promoted at the first, with almost no survivor spaces** | 6.2 | 57.1 |

Workers with under 256 MB of heap for each core now use the last row. Larger heaps were not tried with it, and keep their flags.

With two workers of four cores and `512m`, all 40 jobs of a checked night at scale 3 were right. Its speed beside a run with ten times the memory was not measured here:
that ratio needs a quiet machine, and belongs to [the recorded runs](earlier-runs-on-one-machine.md).

## Small changes that were kept
| Share of a worker's time | Before | After |
|---|---|---|
| TPC-H: comparisons with a constant, by arithmetic alone and without indirection where all rows are selected | 2.9% | 1.9% |
| TPC-H: run-time filters over dense keys, likewise, with the scan's loop | 6.7% | 5.8% |
| TPC-H: counting the bytes of dictionary text whose entries have one length | 2.0% | 1.3% |
| Night: assembling pages in a builder that is used again | 1.3% | 0.9% |

## Wrong guesses
| Tried | Result |
|---|---|
| Bucketing an aggregate's input only from 131,072 rows on, and growing small accumulators fourfold | 22% **slower** in the aggregates' tables. Buckets pay less by fitting the cache than by using one small table again: fresh memory is what costs. |
| Bucketing from 16,384 rows on, and growing a hash table without packing its keys again | No change |
| Exchange blocks of 1,024 rows, so that their builders stay in the cache | Partitioning 10 to 13% cheaper, which is 0.4% of a worker. Not worth four times as many blocks. |
| `Long.compare` for comparing two columns | Over twice as slow as two conditional expressions |
| A cheaper hash for text keys; copying short texts as two words | No change. Both wait for memory. |
| `UseAVX=2`; more conditional moves (`BlockLayoutMinDiamondPercentage=0`); lower thresholds for the optimizing compiler in running workers | Within 6% in tasks, and none better overall |

## What is left
- Forty jobs at scale 4 allocate 26 GB, nearly all of it in arrays that are filled once, and no one operator allocates a tenth of it. Reusing them needs batches that have an owner.
- Unpacking deltas is 11% of a worker's time in TPC-H. A column is decoded whole even if two rows in a hundred are wanted, because Parquet's delta encoding allows no other way.
- TPC-H queries 2, 11 and 16 are slow beside DuckDB because they are small and have three to five exchanges. Run alone, each takes more time in the coordinator and the catalog (92 to 97 ms on
  the busy machine) than in its tasks (45 to 71).
