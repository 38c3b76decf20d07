# Mirrors for busy groups

[docs/placement.md](../docs/placement.md#busy-groups) says what was built.

**The invariant:** a group gets the workers that its load needs within a minute, a steady or nightly load then copies nothing more, and no plan or answer depends on where a table's copies are.

## The problem
[On 200 machines](where-the-time-goes.md), the busiest small set had 37% of all jobs on four slices. At 60,000 jobs an hour its typical job took 15.4 s, and those of the five other small sets 1.4 to 1.9 s.
It was widened only in the third night, by 14 jobs that wrote its tables again at the peak, and then only to 8 slices. The rule wanted most of its workers to have had full queues for a whole minute, and one quiet moment started that again.

At the target that set has about 10 jobs a second, of 0.3 processor seconds each. A small job's calls cost two to four times its tasks, so it needs 10 to 15 cores, on machines that the large jobs use too.

## The options
| Option | For | Against |
|---|---|---|
| More slices, decided sooner | It existed. No further disk. | Every job of the group pays. [32 slices cost 2,475 ms a job, and 8 cost 727 to 939](widths-that-pay.md#how-wide), so four times the machines serve at most half as many jobs again. The tables are written again at the peak, and joins move rows until the last has followed. |
| More holders for the tables, and outputs at home | No output is ever in the wrong place | Half of the jobs read an earlier output, and the home still takes every copy. It gains at most twice. |
| More holders for outputs too | Any job runs anywhere | Copies are already most of a small job's bytes. |
| Each slice picks its own extra holder | The finest balance | Two outputs would hardly ever meet in all slices. |
| **Whole mirrors, and an output stays on the one that wrote it** | Jobs stay narrow, nothing is rewritten, and capacity grows in proportion | A tenth of the mix's jobs read several outputs, and may have to fetch some. |

## How it stays small
A mirror is one number: how far along the ring it is from the home. So it follows dead and new workers as any copyset does. The topology has those numbers, and the layout versions of the tables that are copied.

Nothing stores which mirror an output is on. Repair reads that from its holders, and a job from its manifests. We first meant to put it into the table's group, but the optimizer would then have planned an exchange between tables that share their workers.
As it is, inputs that lie apart take the path that faults already need.

Two tables that share files must not pull them to and fro. So clones in a mirrored group count as contested, and a transaction's copy leaves the choice to the published table.

## When
Queues say nothing about whose jobs fill them, and come late. The load is instead the processor time of the group's ended jobs, with 12 ms for each of their workers, over half a minute.
It is compared with the cluster's mean, since on an evenly busy cluster a mirror would only take another group's cores. It is also bounded by the jobs that run at once, or one user's long jobs in a row would get seven useless mirrors.

The site is the best of 256 shifts, by the load that other busy groups put on its machines.

`MirrorsTest` runs four loads for four nights each. `MirrorsScenario` adds and removes mirrors under faults, and requires that repair comes to rest.
