# Fanning out by the work

**Decision.** The workers, tasks and calls of a stage follow its bytes and the load, and never the size of the cluster.

## The problem
On [500 machines](target-mix-on-500-machines.md) the median small job had half a second of work, met 32 workers and took 5.7 s. On one machine, TPC-DS cost 71 processor seconds on eight workers and 40 on two.

## How it was measured
Eight workers of four cores, and two coordinators, of which one had the change. They took turns at rounds of 80 jobs of the night at scale 1, or of TPC-DS at scale 0.5, six at a time. The machine was very busy and the workers
were still warming up, so only neighbouring rounds compare. *Writes* are the workers' system calls that write, mostly to sockets; they stand for calls, and vary by 3%. All figures are for one job. Answers were checked by the fuzzers, and not in these rounds.

## One footprint for each attempt
`JobFootprint` replaces three balancers and an even spacing over the cluster. `HolderBalancer` gathers shares by a greedy set cover, as far as each core gets 0.1 s, and then levels workers and machines along [chains](spreading-work.md).

| Before; after | Workers | Writes | Workers' ms | KB between machines |
|---|---|---|---|---|
| The night | 7.9; 4.2 | 356; 240 | 384 and 329; 258 and 285 | 1,177; 1,024 |
| TPC-DS | 8.0; 4.8 | 600; 264 | 399 and 339; 310 and 254 | 427; 370 |

`wire_bytes` rose by a fifth, which looked like a loss. It includes the blocks that stay on their machine, and those are coded lightly.

- **The work** is `WorkEstimate`: nanoseconds for rows and values, from the phases of [the night's profile](flat-profile.md). Slices get new leaders if a stage's measured input shows that a small job is four times larger.
- **Queues count only above the median.** Otherwise a full cluster would spread every job, when that costs most, and all jobs would rush to the worker that was idle at its last heartbeat.
- **Machines** are levelled because 256 slices at random points put three leaders on some machines and none on others.
- **A first version sent every job on a replicated table to its first holder.** The tests of damaged copies noticed.

## Narrower exchanges
Each line is beside the footprint alone. The lines with widths also had a first form of the new costs.

| Hash exchanges may have one partition | Writes: night | TPC-DS | TPC-DS, workers' time | The night's exchanges | |
|---|---|---|---|---|---|
| Never | 240 | 262 | 1 | 0.9 | |
| Always | 213 | 138 | 0.73 | 1.0 | Small outputs lose their co-location. |
| Always, with 32 MB for each partition | 194 | 140 | 0.71 | 1.0 | No quicker, and one link gets more. |
| Unless the output could keep them | 240 | 234 | 0.91 | 0.9 | Nearly every job here writes its last aggregate. |
| **Unless it could keep them and they have one or two keys** | 228 | 183 | | 0.9 | Chosen |
| Likewise, with one key | 220 | 171 | | 0.9 | Tables are often joined by two. |

Always narrowing is the quickest. It was not chosen, because a user who groups a small table by a key expects the next join by that key to move nothing.
A join's width also counts its expected matches, or a self-join of a few megabytes would run in one task.
In a group of more than 32 slices, a partition that no table keeps gets up to 32 MB, so that each call brings 128 KB. That is calculated, and not measured.

## The optimizer's price of an exchange
It charged 500 ns for each pair of tasks, where a call costs 0.5 ms and a task 2 ms.

| Price | TPC-DS: writes | Shuffled KB | |
|---|---|---|---|
| As before | 216 | 1,815 | |
| 2 ms a sender, 0.5 ms a pair of workers | 210 | 2,021 | |
| 0.5 ms a sender, 0.1 ms a pair | 208 | 1,882 | On 100 slices it moved a stored side into one partition, to save pairs that relays save anyway. |
| **0.5 ms a sender, 0.1 ms for each task at either end** | | | Chosen. No expected plan changes by it. |

Charging the receivers' tasks was a mistake: they exist in any case, and broadcasts gave way to gathers of the large side.

## Splits
A task was cut only from 8 million rows, however heavy they were, and a write only into files of 128 MB. A large load had 256 tasks of many seconds on 986 workers. Rows are now weighted by the stage's work, up to 16 times.
With five splits for each core, a slow worker's last one delays its stage by about a fifth. The pairs of tasks stay bounded by the rule that each has the work of 1,024 light rows.

## Relays and connections
Relays used to start at 64 x 64 workers, and ran anywhere in the cluster, so each exchange opened new connections. They now start where they save 400 calls beyond the price of their bytes, and run on their own receivers.

A node keeps at most 512 connections for rows. A limit of 128 was rejected by calculation: an exchange among 256 workers would then pay 3.9 ms of handshake for each call of 0.5 ms, to save 19 KB a connection.
