# Placement that follows the data

**Status: designed, not built.** Figures are measured at cbe1aa43 unless they are marked as calculated.

## The problem
A slice, one for each core, is the unit of placement, files, tasks, recovery and repair at once.

| Seen | Figure |
|---|---|
| A small job touches every worker | On 1.5 GB of tables, 1,040 workers did 9,538 jobs an hour, and four did 39,555. The mean job used 952 workers. |
| Files follow cores | 23 tables had 13,819 files of 111 KB. A year of days cannot be written on 600 slices. |
| Copysets form one ring | Four machines sent, in a repair among twelve. 1.4 TB would take ten hours (calculated). |
| Old tables keep their slices | After growing from 4 to 16 workers, the busiest did 4.1 times the mean. |

## Options
| | Small jobs | Co-location | Verdict |
|---|---|---|---|
| A. One placement for the cluster, and partitions by size | Few tasks | Only between tables of equal width. A narrow table's one file cannot lie with all of a wide one's. | The narrow side of most joins would move. |
| B. A placement for each table | Few tasks, on different workers | None | It gives up the system's point. |
| C. Groups that users declare, as in Citus | Few tasks | As good as the declarations | Existing jobs declare nothing. |
| **D. Groups that the system finds** | Few tasks, on different workers | Complete within a group | Chosen. A is its special case of one group, so both can be measured with the same code. |

## The design
- A **co-location group** has a width, a power of two, and a copyset for each equal interval of the hash space. That pair of interval and copyset is a **placement group**.
  The width follows the group's bytes, and rises with its load while cores are idle elsewhere.
- A table's **partitions** are nested in its group's intervals, so it has at least the group's width. A table too small for that, whose files would be under about a megabyte, takes a prefix of the
  intervals, and moves by interval when it is joined. That never exceeds the naive plan, which moves both sides.
- An output stays in the group of its largest input. A loaded table starts in its user's latest group. Exchanges between two groups are already recorded for second layouts; when they outweigh moving the smaller group, the two merge.
- Widening splits each interval in two and moves one half. Files that span both halves stay valid, and are read by interval until a background job has split them. Each step is a new layout version, which Begin verifies as now.
- Copysets come from a fixed list for the cluster, and a coordinator computes that list and the groups' choices. The log only checks and stores them.
- The tables of older clusters form one group, whose intervals are their slices. Its width need not be a power of two, only a multiple of what it was.

## How wide to scatter (calculated)
A link of 100 Mbit/s carries 31 GB an hour at 70%. So 1.4 TB in an hour needs 45 senders and as many receivers. With four workers on a machine, each needs 12 partners, or six copysets.

| 600 workers | Copysets | Repair of a machine | Some data is lost if 1% of the disks die at once |
|---|---|---|---|
| The ring | 600 | 10 hours | 0.03% |
| Six copysets for each worker | 1,200 | 1 hour | 0.07% |
| Any three workers, with 100 placement groups on each | 20,000 | 13 minutes | 1.1% |

With independent failures, the loss of three copies goes with the copysets times the square of the repair time, so it falls about fifty times. For files at two copies it goes with the pairs times the time,
so it falls only by about three. That figure must be worked out from the real placement before the scatter is fixed.

## What must be measured
- A against D, on the night at scales 1 and 10: bytes shuffled by each class of job, and jobs an hour on 8 and on 128 workers.
- The bytes for each partition. We guess 32 MB, and expect a job alone on an idle cluster to want less.
- Whether a busy small group should get wider or gain copies.

## Order of work
First the groups and partitions in `model` and the catalog, with the old placement as the only group. Then task planning by group, widths by size, the scattered copysets with repair by an index for each worker,
merging, and last the lists of files outside the catalog's heap.
