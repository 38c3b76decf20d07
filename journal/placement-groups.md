# Placement that follows the data

[docs/placement.md](../docs/placement.md) says what was built. This entry says why. Figures are measured unless they are marked as calculated.

## The problem
At cbe1aa43 a slice, one for each core, was the unit of placement, files, tasks, recovery and repair at once.

| Seen | Figure |
|---|---|
| A small job touches every worker | On 1.5 GB of tables, 1,040 workers did 9,538 jobs an hour, and four did 39,555. The mean job used 952 workers. |
| Files follow cores | 23 tables had 13,819 files of 111 KB. A year of days could not be written on 600 slices. |
| Old tables keep their slices | After growing from 4 to 16 workers, the busiest did 4.1 times the mean. |

## Options
| | Small jobs | Co-location | Verdict |
|---|---|---|---|
| A. One placement for the cluster | A task on every core | Complete | Kept for up to 32 cores, and measured below. |
| B. One placement, and partitions by each table's size | Few tasks | Only between tables of equal width | The narrow side of most joins would move. Not built. |
| C. Groups that users declare, as in Citus | Few tasks | As good as the declarations | Existing jobs declare nothing. `REGROUP` gives it to those who want it. |
| **D. Groups that the system finds** | Few tasks, on different workers | Complete within a group | Chosen. |

## Where a group is stored
We expected a list of groups in the catalog, with commands of its own. Instead a group is a value in the scheme of a table's slices: an id, and a point on the ring of copysets for each slice.
Schemes already pass through the optimizer, exchanges, outputs, repair and Begin's check of layout versions. So outputs inherit their input's group, an exchange towards a table lands on that table's workers,
and a join between groups uses the existing aligning exchange, all without new code. Widening, moving and merging are one statement on one table, and the background work derives its next step from the tables alone.
The price is a pass over all tables for each load and each background search, which is made outside the catalog's lock.

- The width follows the **largest table**, not the sum. The sum grows with every output of a night, while no job gets larger.
- A loaded table starts with its **user's tables in that schema**. The user's latest group would put a test set and a warehouse of one loader together.
- Copysets are drawn at random and kept if they share few machines with the group's others. On 260 machines of four workers, 64 slices lie on 192 different machines. An offset on the ring would be shorter to store,
  but its even steps meet the ring's period: by calculation, 64 slices would have had 16 leading machines.
- Files that span two new slices are rewritten before the new version is published. Keeping them would need repair to hold one file on two copysets.
- Slices stay at one for each core when copysets are more numerous. A first version had up to nine for each core, which multiplies partial aggregates and exchange blocks. Only tables of over 512 MB a slice go beyond the cores.

## Measurements
`bench scoreboard many-workers --seed 421` on a quiet machine of 32 cores: the night at scale 0.5. The two builds took turns. The later one also has changes to the engine, so the ratios say more than the times.

| 128 workers over 8 | 7b34d893 | With groups |
|---|---|---|
| Processor time | 9.16; 8.94; 10.9 | 2.02; 1.63; 1.53 |
| The same without the compilers | 8.45; 7.77; 8.30 | 1.61; 1.20; 1.17 |
| Packets | 21.4; 21.0; 22.4 | 1.38; 1.13; 1.18 |
| Jobs an hour on 128 | 25,593; 26,688; 16,631 | 53,177; 94,643; 82,803 |
| MB shuffled on 128, by jobs that reuse all, some and none of the layouts | 4.4, 101.1, 215.3 | 0.3, 100.0, 215.3 |

The alternatives, all with that later build on 128 workers, show what the groups gain by themselves. Each ran once, apart from the default.

| | Slices | Processor seconds; of them compilers | Packets | Jobs an hour |
|---|---|---|---|---|
| A, with `undividedCores=9999` | 128 | 384; 182 | 487,723 | 22,091 |
| D, 4 MB a slice | 32 | 202; 110 | 141,181 | 29,044 |
| **D, 16 MB a slice**, the middle run | 8 | 70; 40 | 26,106 | 94,643 |
| D, 32 MB a slice | 4 | 44; 23 | 17,546 | 105,214 |

On one machine narrower is always cheaper, and half the cost of a further worker is compiling. We chose 16 MB for real machines, where a worker brings its own core: scale 5 then has 192 cores and not 96.
That choice is calculated, and has not been measured on such machines.

On 6 workers of 10 cores, the three classes shuffled 0.3, 124 and 123 MB at scale 1, against 0.4, 129 and 125 at cbe1aa43. At scale 3 it was 0.9, 373 and 368, against 1.2, 385 and 376.

Three large jobs at scale 10, one at a time, had a median of 895 ms on 7 workers and 438 ms on 28. That is twice as fast, where the aim is three times. Processor time doubled,
from 42 to 85 s, and over half of the rise was compiling. It ran once, and jobs this short say little about long ones.

Two tables of 6 million rows were joined without pause while 4 workers became 8 and then 16. Afterwards the join shuffled only its partial sums, and the busiest worker did 1.03 and 1.37 times the mean.

One job wrote 365 days into `PARTITIONS 600` in 75 s on a busy machine, as 219,000 files. Only the limit was raised for that. Letting a file span declared partitions would need far fewer,
but `system.partitions` could no longer count rows. Without a declared count, such a table has a file for each day and slice of its group.

## A small group that is busy
| | Verdict |
|---|---|
| All three copies serve | Built. It triples the cores at once and moves nothing. The first copy alone serves while it has a core free, which keeps caches warm. |
| Widen | Built, as the second step. Each job then costs more, as the table above shows, so it waits for a minute of load and for idle machines. |
| More than three copies | Not built. A job's cost would stay the same, but the outputs that later jobs read would need those copies too, and copies are already most of a night's bytes. |

## Faults
`RegroupingSimulationTest` widens, moves and merges groups under faults, and passed 40 seeds. The promise check held with groups forced down to its sizes:

    STOWAGE_JAVA_OPTIONS='-Dstowage.placement.undividedCores=0 -Dstowage.placement.narrowest=1 -Dstowage.placement.sliceBytes=32768' \
      scripts/promise-check/run --seed 2 --seconds 120 --only orders,days,ledger,swap,columns

## What is left
- A huge INSERT into a table that has a few rows goes through its few slices, and is spread afterwards.
- New groups take no account of how full or busy the workers are. Merged groups never part.
- Admission charges a narrow job's memory as if it were on every worker, so it admits fewer jobs of different groups than would fit.
- Widths, and when tables follow them, [were chosen again](widths-that-pay.md).
