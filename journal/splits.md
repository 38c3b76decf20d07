# Splits, and keeping finished work

This is the design, with figures of cbe1aa43. [The task scheduler](task-scheduler.md), [cutting splits](cutting-splits.md) and [keeping finished work](kept-work.md) say what was built.

## The problem
A stage has one task for each core, and a worker answers for all its tasks at once. So there is nothing to hand to an idle worker, and a fault repeats whole stages.
One worker of four at a third of its speed made a job take 2.9 times as long. After a kill at 85%, what remained took as long as the whole job, and `retry_bytes` showed 0 after a takeover.

## Options
| | Verdict |
|---|---|
| More slices | Each is a file for every output, and exchanges grow with their square. [Rejected before](spreading-work.md). |
| Speculate sooner | It repeats a whole task, and on hard disks it already took ordinary workers for stragglers and read half as much again. |
| Sort files by a fine hash bucket first | Any holder could read a part of a slice, but the files would lose the order of their keys, which merge joins need. |
| **Cut a partition by its sort key, or by row groups if it has none** | Chosen. The files' indexes have the keys' bounds. Both sides of a merge join are cut at the same keys. |

## The design
- A **split** is a partition with either a range of the leading sort key, a run of row groups, or a run of [fine buckets](packed-rows.md) of an exchange. A stage may be cut by key only if every operator in it
  keeps equal keys apart, which the plan checker derives as it does other properties.
- The coordinator cuts by bytes and the stage's measured speed, to about a second. It sends each holder a few splits, hears of each singly, and sends the next to whichever holder is free. A small stage is one split for each partition, and one message.
- The cuts are recorded with the stage, so a repeat gives the same rows.
- A writing stage's splits go to the partition's holders in any case. Consecutive splits on one worker append to one file, so an undisturbed partition has as few files as now.
- Each stage starts when its own inputs have ended. Planning again then treats running stages as fixed.
- Consumed outputs stay on disk until the room is needed, oldest first. A lost worker's splits spread over all their holders.
- A finished stage is described on the workers that hold its outputs, by a digest of the plan, the pinned versions, the cuts, `now()` and the seed. A coordinator that takes over asks for those, and adopts what matches.
  Recording stages in the catalog would cost a log entry for each, at 28 jobs a second.

## Risks
A moved split of a later stage must fetch its input again, which counts under promise 4, so only the budget's balance can pay for it. A scan's split reads local files and is free to move. Start with those.
