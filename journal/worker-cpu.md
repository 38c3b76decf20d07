# The workers' processor time on large partitions

**In short.** Small workers promote objects at once and encode blocks more tightly, which saved about a quarter of their time.

**Problem.** On machines of one core, the night was bound by the workers' processors even behind links of 100 Mbit/s.

**How it was measured.** Two one-core workers of `1600m` ran one round of 40 freight jobs at scale 6, seed 1, the same jobs that were
used for tuning. The machine had 32 Intel cores and a load of 55 to 130, so only processor time is given, from the kernel's counters and
from async-profiler. Shares are of the profile's samples. The check of the answers is left out as far as it could be; it looks like 12%
of "projections" if it is not. Flags were tried on one worker while the other, with an equal share of the same jobs, kept the old ones.

## The result
The old and the new build took turns, twice. Each started afresh without an ahead-of-time cache, and ran three rounds. The new build
here had frames of 256 numbers, where the final one has 512. CPU seconds of a worker, the mean of the two:

| Round | Old | New | Old | New | New over old, worse pair |
|---|---|---|---|---|---|
| First: blind, with all the compiling | 59.8 | 47.7 | 63.7 | 41.8 | 0.80 |
| Second: aware | 28.0 | 21.4 | 27.1 | 19.0 | 0.76 |
| Third: blind | 44.1 | 30.8 | 42.0 | 24.0 | 0.70 |

The machine grew quieter during the last run, so the second pair flatters the new build. Sizes do not depend on the load:

| MB in a round | Old | New |
|---|---|---|
| Exchanges, aware | 439 | 300 |
| Exchanges, blind | 1,106 | 809 |
| Copies of outputs, aware, two copies of each | 278 | 278 |

These are before the compression for slow links, which had found some of the same redundancy. The gain after it was not measured.

## The collector: 11% of the time
Seven tenths of it was `memcpy`. On one core a job's hash tables and task outputs live for seconds, so they were copied from one
survivor space to the other at every collection. Samples in the collector, for one round; only figures in a row compare:

| Round | This option | That option |
|---|---|---|
| Blind | The old flags: 1,906 | Promoted at the second collection, arrays of 1 MB start old: 1,376 |
| Blind | Promoted at the second collection: 2,182 | **Promoted at the first**, with next to no survivor spaces: 1,726 |
| Blind, blind, aware | Large arrays start young: 1,194, 1,250, 525 | **They start old**: 1,044, 972, 640 |
| Aware, blind | **A young generation of a third**: 394, 951 | One of 24 MB: 847, 1,534 |

Workers of several cores kept their flags. Those with small heaps [were changed later](flat-profile.md#a-tenth-of-the-memory).

**Wrong guess: a young generation that fits the cache.** In a loop of its own, gathering into a fresh array took 1.9 ns a value with
400 MB of young generation, 1.0 with 32 MB, 0.8 with 16 MB, and 0.3 into an array that is used again. In the worker, 24 MB made
everything but the collector 0 to 5% cheaper, and the collector lost more than that. `rep stosb`, narrower vectors and no prefetching
of allocations left the loop between 1.7 and 2.2 ns.

## Blocks: 20% under blind, 7% under aware
Now 12% and 5.5%, of a smaller whole. The changes were made together, and not timed one by one.

- **NULL columns were the surprise.** A partial aggregate pads each row with a NULL for every state, or for every input. They weigh
  nothing in the fixed measure, yet each was filled, gathered, hashed, encoded and decoded. Now they share two constant arrays, and
  take one byte of a block. Other NULLs are a bitmap, and the values are closed up without a gather.
- **The encoder allocated several arrays for each column.** Each thread now keeps its own, up to 512 KB.
- **Numbers lose their runs and their common divisor**, and are packed in frames. A TIMESTAMP of whole seconds is 20 bits shorter.
- **Text of at most sixteen different bytes takes half a byte a character.** LZ4 had been 1.4% of an aware round.
  Extracting the bits that vary in each word would be quicker, and was rejected by reasoning: it leaves six bits of a hexadecimal digit,
  and a stream that zstd cannot shrink.

Materialized rows that overflow memory are still encoded twice. Keeping them unencoded costs a copy by the garbage collector,
which is about as expensive.

## Smaller items
| | Share before | After | What changed |
|---|---|---|---|
| Aggregating buckets, blind | 8.8% | 4.5%, and 0.8% to empty the table | A table of over 4 MB was made again for each of the 32 buckets, growing from nothing. Now it is kept. |
| Routing, blind | 6.1% | 4.2% | Builders are used again. Among few partitions, finding a hash's partition was a branch that could not be predicted. |
| Fingerprints, blind | 2.2% | 2.0% | One multiplication a value instead of three. Most of the rest is hashing text and gathering. |

## Tried, without a gain
- **Compiling less.** A worker's first round spends about 12 s in the compilers, and 10 with the ahead-of-time cache. Four workers at
  scale 1 had different flags. Over 360 freight jobs and 132 TPC-H queries, in thousands of samples:

  | | Compilers | Jobs |
  |---|---|---|
  | **As shipped** | 5.0 | 14.0 |
  | Running loops are compiled a hundred times later | 4.9 | 14.8 |
  | The same, with less unrolling and fewer loop passes | 4.8 | 15.8 |
  | Loops later, and methods 8 to 27 times later | 3.7 | 17.4 |

- **Always copying a filter's survivors out of a page**, together with remembering a text vector's total length. Two workers with it and
  two without ran 330 warm TPC-H queries, and differed by under 1%.
- **Avoiding spills** was not tried. Only one job spilled under aware, 67 MB, and three at most under blind. Writing and reading the files was
  about 1% of a blind round; the rest of a spill is routing and blocks.

## What is left
The profile is flat. Under aware: hash aggregates 11%, scans 10%, writes 8%, stream aggregates 7%, merge joins 6%, sorts 3%. What runs
through all of them is fresh arrays: making one costs more than decoding a page into it. To use them again, a batch would need an owner,
and today anyone may keep any vector.

At scale 1 on four workers of four cores, tasks are under half of the cluster's time. Compilers take 11%, calls and their messages 12%,
creating, syncing and deleting files 7%, and the coordinator and the catalog about a fifth (their calls included). So cheaper operators
alone cannot reach the targets there. TPC-H queries 2, 11 and 15 were not examined, and an operator on one partition still uses one core.

Outputs are as large as they were. TIMESTAMPs are a quarter of their bytes, at 5.4 a value where 2 would do, and wide DECIMALs 7%.
Parquet has no encoding that takes out a divisor. Declaring a file's TIMESTAMPs in milliseconds would save about 6% of the bytes
(reasoned), but must be known before its first row group is written. [That has since been built.](file-format.md#narrow-columns)
