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

## What each costs
36 workers of one core, on one very busy machine and with only the quick compiler, ran 160 jobs of `bench arrivals` at scale 1 in 40 s. Each arrangement had a night to warm it and then two. All answers were right.
The processor time is that of all workers, without their compilers and their idle heartbeats, and includes checking the answers.

| | Workers of the group | Of a job | Processor ms for a job | MB exchanged in a night |
|---|---|---|---|---|
| 4 slices | 12 | 4 | 389; 387 | 119 |
| **4 slices and two mirrors** | up to 36 | 4 | 524; 485 | 126 |
| 16 slices | 36 | 11 | 686; 626 | 152 |

So mirrors cost a job less than half as much more as slices do, and a fifth as many more bytes. We had expected them to cost nothing. Their workers were colder, and the machine was busier in those nights.
One machine cannot show what they gain in queues. Left to itself, the group got its first mirror 9 s into its first night.

## How it stays small
A mirror is one number: how far along the ring it is from the home. So it follows dead and new workers as any copyset does. The topology has those numbers, and the layout versions of the tables that are copied.

Nothing stores which mirror an output is on. Repair reads that from its holders, and a job from its manifests. We first meant to put it into the table's group, but the optimizer would then have planned an exchange between tables that share their workers.
As it is, inputs that lie apart take the path that faults already need.

Two tables that share files must not pull them to and fro. So clones in a mirrored group count as contested, and a transaction's copy leaves the choice to the published table.

## When
Queues say nothing about whose jobs fill them, and come late. The load is instead the processor time of the group's ended jobs, with 12 ms for each of their workers, over half a minute.
The mirrors are bounded by the jobs that run at once, or one user's long jobs in a row would get seven useless ones.

Our first rule let a group take as much of its workers as the mean group does. With the jobs' costs from 130 machines, the target's large jobs take 13% of all cores and its busiest set 18% of its own, so that would have got no mirror.
But the large jobs run on the busy set's machines too. A group may now add a third of the mean.

## Where
A mirror's site is the best of 256 shifts, by the load that other busy groups put on its machines.

Homes were drawn at random, so that coordinators agreed without asking. The 720 places of 30 small sets then fell on 532 of 1,000 machines. The catalog's leader now sets 16 copysets aside for a new group, outside its log,
and they fall on 719. Wider groups take their further slices anywhere, since they put little load on any one machine.

`MirrorsTest` runs four loads for four nights each. `MirrorsScenario` adds and removes mirrors under faults, and requires that repair comes to rest.
