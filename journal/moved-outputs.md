# Receivers follow an output that moves

**Decision.** A sender's fault fails no receiver. The receiver names the sender in its heartbeats, and goes on with the others. The coordinator has that sender's outputs made again, and tells the running tasks where they are.

## The problem
On [200 machines](where-the-time-goes.md) two jobs had 55 of a night's 62 GB of repeats. One had 1,023 receivers of 256 outputs. They were lost 6,058 times, and their workers had no task for 43 s of the stage's 70. Its senders were repeated only 24 times.
The stages' records and the code gave four causes, which fed each other.

1. Every move of one output stopped all its readers, which were then sent again.
2. No reader was sent while any sender was silent. Among 256 senders on a busy fleet, one nearly always is.
3. A reader that fetched while it ran lost all its progress. While it waited it also looked stalled, and was hedged.
4. A heartbeat said only that a task was fetching. So every output on a lagging worker was hedged, whether anybody waited for it or not.

## The options
| Option | Verdict |
|---|---|
| Fail, and keep the downloads for the next run | [The former design](silent-peers.md). It stays for faults that the coordinator does not know of. |
| Wait longer for a silent sender | Built before this, and in that run. It does nothing for a slow or dead one, or for causes 1 and 2. |
| Push each output to a second worker | Not built. It doubles the bytes of every healthy job. |
| A call from the coordinator that the reader answers when it is in trouble | Not built. It would be a second quicker than a heartbeat, but costs a call for each message. |
| **Heartbeats name senders, and the coordinator names new places** | Chosen. A healthy job sends nothing more. |

A move is announced at once, and again for as long as a heartbeat names the former worker. So a lost or overtaken message costs a second, and no answer depends on it.

## What a reader can keep
A repeat has the same rows, but its blocks may differ, since they depend on its worker's memory. So a partition is always read from one output, from its first block.
A task that has not started drops what it had of that one partition. A running one can turn only before it has used a block, so it first waits for all of that partition's blocks that are on their way.
Splits keep most partitions within that window. A task that is inside a larger one waits for its sender, and fails if that is gone.
To go on there, each block would need a hash of its rows, which every healthy job would pay for.

## What it gains
`bench uneven-fleet` first had ten workers and jobs of 1.5 s, and did not show the storm. It did with eight workers of 400 MB, whose receivers fetch while they run, and a pause of 4 s every 5 s.
The machine had three or four times as many threads to run as cores, and a phase had two to four wide jobs. All answers were right.

| With pauses | Before | After | With [the changes for crowded workers](crowded-workers.md) too |
|---|---|---|---|
| Repeated MB for each wide job, which shuffles 2,090 | 685, or 33% | 290, or 14% | 188, or 9% |
| Wide jobs' mean time, over the healthy one | 2.37 | 1.68 | 2.16 |
| The same with one slow worker, and no pauses | 1.17 | 1.30 | 1.13 |

**Repeats fell, but these single runs show no sure gain in time.** Hedges of the paused worker's own tasks still count as repeats. The gain on many machines has not been measured.
`retry_bytes` counts rows as `shuffled_bytes` does, which here is four times the bytes on the wire. So the fleet's 62 GB belong beside its 304 GB of shuffles, and not beside 167.

One run of `bench late-fault` left 0.40 of the job after a worker's death. On 600 stand-ins, whose receivers still fail with their sender, a death at 85% added 0.28 of the job's time.

## What failed
- **A reader that waited while it ran kept its job's only place on its worker,** so a repeat that was sent there would never have started. We saw that in the code, and a test now covers it. Repeats have a queue of their own.
- **Readers that were sent at once gave up and were sent again,** twenty times a second in the simulation, until they had no launches left. One that has given up now waits in the coordinator.

## The checks
`DispatchSimulationTest` requires that no reader with [3 s of patience](changed-fault-tests.md#a-simulated-readers-patience) gives up for a pause, a stop or a crash, and that no move leads to other rows. `MovedOutputsTest` stops a real sender at any call, and requires each row once and no other sender's block twice.

A second reader paused and killed real workers beside 67 jobs, among them joins, sorts, `LIMIT` and keys from `random()`. All answers were right.
But in a `CREATE TABLE AS` of ten million rows on four workers of 400 MB, whose receivers are not split, one death still cost all four their progress, in both such runs.
