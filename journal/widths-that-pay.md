# Widths that pay

[docs/placement.md](../docs/placement.md) says what was built, and [an earlier entry](placement-groups.md) why there are groups. Figures are measured unless they are marked as calculated.

**The invariant:** a table's width follows its bytes and its load, a steady load causes no repeated regrouping, and a table is written again only if that pays.

## The problem
[On 500 machines](target-mix-on-500-machines.md), half a second of work was cut for 32 workers, and `vehicles` lay on 979. A job costs about 12 ms for each slice, whatever its rows.
The large set was written a second time after its load, which moved 506 GB. During the night 302 outputs were regrouped, and 194 of them were dropped before that had ended.

All three had one cause besides the size of a slice: every table followed the widest of its group, at once and whether or not any job gained.

## How wide
Processor milliseconds of all nodes for a freight job at scale 4, without the compilers, at 04b6a0b5 with other sizes of a slice. The widths took turns on five cores.

| Cluster | 32 slices | 8 | 4 |
|---|---|---|---|
| 32 workers of one core | 2,475 | 939; later 727 | 607 |
| 4 workers of 8 cores | 902 | 615 | |

| Option | Verdict |
|---|---|
| 128 MB a slice, and the others follow | The widths that were measured. But `shipments` is loaded before `scans`, which is 2.7 times as large, so it is written twice. |
| 128 MB, and a width is kept up to four times that | By calculation a set of 1.5 GB gets 4 slices. Its 12 workers are too few for the mix's busiest set. |
| **64 MB, kept up to four times that** | Chosen. That set gets 8 slices, the medium sets 64 and the large one 256. |
| No limit by the root of the bytes | A pair of slices costs as much as 250 KB of rows. The root now rules from 16 slices, and not from 128. |

A first version gave 4 slices up to 256 MB. The optimizer expects `shipments` to have two thirds of its real size, so on 600 stand-ins that set got 4 slices after all, and `scans` was at the very edge of outgrowing them.
So a table of over 128 MB gets at least 8, and a stored table may be half again as large as a load may expect to be.

## Loads side by side
A load saw only the published tables, so six that ran at once chose up to three widths. The catalog's leader now remembers, outside its log, what it has told each running load.
Our first version remembered only loads that needed more than the fewest slices. At scale 4 `shipments` did not, so `scans` took itself for the first large table, and the night wrote two tables again.

| Not built | Why |
|---|---|
| Waiting for other loads to be planned | `scans` is sent only when an earlier table has been loaded. |
| A command that reserves the width | A stored format and its expiry, where forgetting costs only one rewrite. |

At scale 4 on 4 workers of 8 cores, the old rule ran 13 jobs after the load, which copied 728 MB beside the load's own 1,318. The new one ran none. A night's exchanges were 2,481 MB on 32 slices,
and 2,456 and 2,538 on 8 and 16. On 600 stand-ins, loads at scales 5, 60, 660 and 1,650 started no background job either.

A generated load now has a task for every 2 million rows, up to all the cluster's cores, instead of one for each slice.

## Where a load's time goes
A load of 130 GB took 490 s on 200 machines, and we blamed narrow write stages and admission. The machines' samples say otherwise: they were idle for only a fifth of that time. Four fifths of the tasks' time went into generating the rows,
and compilers took over half as much as the tasks. On 130 machines with one worker each, it took 270 s with all cores busy.

Of a worker's samples, 15% computed powers of two, 11% divided, and 13% made arrays, many of which only held a constant. Wide numbers are now added to, multiplied and divided by a constant directly, a series knows its bounds, and a power of two is exact without a logarithm.
The tasks of a load at scale 5 then took 94 processor seconds instead of 143, in one run each. The three changes were not measured apart.

`bench arrivals` loaded six sets at a time. Beside the large set a small one took over a minute, so by calculation the target's 30 would have gone on long after it. It now loads them all at once.

## When a rewrite pays
A table is expected to be used as often again as it has been. So it moves when its place has cost as much as moving it, which is at most twice the best choice in hindsight.
Bytes that joins moved are measured. Too many or too few tasks are not, so 8 reads stand in for them. While its workers are full, the price is four times as high.

| Not built | Why |
|---|---|
| Following by age | An old output that nobody reads gains nothing. |
| Only on an idle cluster | On a cluster that is always busy, joins would move rows for ever. |

## Widening in steps
One job wrote a whole table again, so a fault or a DELETE lost all of it. Now holders cut their own files at the new bounds, an eighth of the table in each job, and publish that as a compaction.
The change of layout then keeps the files, and repair moves half of them. A table of 41 MB went from 2 slices to 4, on 12 real workers of a very busy machine:

| | Bytes on the network, over the table's | The job that changes the layout |
|---|---|---|
| In one job | 2.5 | 4.7 s |
| In steps; the holders computed the copies of one step of two | 2.5 | 0.05 s |
| Calculated, if they compute all; none | 1.5; 3.5 | |

Holders compute the copies of the system's large tasks whenever they have cores to spare, and not only on full links. Tables of under 256 MB still move in one job.
We tried steps for those too, with every file of over 1 MB computed by its holders. A table of 30 MB then moved 3.0 and 3.5 times its size, against 2.3 in one job, since at most one holder of two made its own copy. The machine was very busy, and the cause was not found.
Writing the cut files straight to their new workers was rejected: repair would move them back, and joins would move rows meanwhile. Narrowing still writes the table in one job, since files that were only kept would keep their tasks.

## Years of days
A table of 1,095 days in 600 slices could not be copied, sorted or updated, since each task might write only its share of 250,000 files. We expected to need a rewrite by ranges. But a commit is already staged in pages and published once,
and the catalog refuses pages that it has no room for. So a subpartitioned table may now have 4,000 values in each slice. On 600 stand-ins, a copy of 657,000 files took 43 s, SET SORTED BY 41 s and ALTER TYPE 31 s.
The first try at the sort killed the catalog, which decoded the whole replaced version for each file that a worker asked about. That was mended before the limit rose.

A file that holds several small days was not built: pruning, REPLACE SUBPARTITION and the conflicts of writers all rely on a file's one value. Instead a table with small days does not follow a much wider group.

## What is left
| Goal | What stands in the way | To try |
|---|---|---|
| A rewrite by ranges of days | One job writes all days, so a lost coordinator repeats them all, and beyond 4,000 days it is refused. All files of a version have one order and one set of types, so a half-rewritten table cannot be published. | Rewrite each range into a transaction's private copy, which is published once. Writers of the days that are done must then be caught up, as a background rewrite does for appended rows. |
| A small day in fewer files than slices | A task reads one slice, from a worker of its copyset. A file that covered several would be on the wrong workers for all but one, and a file of several days has no single value. | A file of several closed days in one slice, with a stripe and a count of rows for each day. Compaction would make it, and REPLACE SUBPARTITION would delete a stripe. |
| Widening that moves only the rows whose workers change | That would be 1.5 times the table with three copies, and we measured 2.5. Holders that do not compute their own cut files are sent them, just before repair moves half of those away. | Find out why holders declined to compute. Or let a wider slice read its part of an uncut file, so that only the half that leaves is ever written. |

## Load
[Mirrors](mirrors.md) have since replaced this rule.

A group widened whenever its workers were busy, even with other groups' jobs. Now its own tasks must take a tenth of their cores. On 500 machines tasks had a fifth of a full machine, which two workers shared.
It narrows only to a width at which they would take under a twentieth, so no load satisfies both. That must last 30 hours, since a night comes every 24. A load that comes once a week still widens and narrows its group each week.

Narrowing by the workers' queues was rejected: a group's workers are calm because it was widened, and those of a shared cluster never are.
A width that was given by hand is marked in the group, since narrowing would otherwise undo it.

`WidthsFollowUseTest` runs five loads for a week of nights each. `RegroupingSimulationTest` checks that steady queries leave the layouts alone once the faults have ended.
