# No write waits for one slow disk

**Decision.** Workers measure their disks, and the one model of health judges them. A write is done at the first two machines that have synced it, in two racks, whichever they are.

## The problem
On 71 machines, one disk whose syncs took half a second halved the cluster's rate, and the typical small job went from 0.6 s to 36. Its worker stayed `quick`.
Every write waited for its writer's own sync, and for the only member of its copyset in another rack. Jobs that wait keep their places, so the others queued behind them.

## What a disk's speed is
Only the last was built. The others were rejected by reasoning.

| Signal | Verdict |
|---|---|
| The time of each call, with its queue | The busiest disk would be the slowest, as [the busiest processors once were](worker-speed.md#busy-is-not-slow) |
| The kernel's counters for the device | They need Linux and a way from a folder to its device, and miss network file systems |
| Only the time of a probe | It waits behind the worker's own large writes, and misses slow reads |
| **The time in which any call was under way, for each call served** | Chosen, for syncs, writes and reads apart (`DiskCallTimer`). A call that hangs counts while it lasts. |

Every 4 MB that the disk moves count as one more call, so a disk that moves over about 25 MB/s is never slow. A disk without syncs gets a trial of one byte each second. So all workers have a fresh figure to be compared with,
and one that is avoided can show its recovery. The figure is the median of five seconds. A worker is slow if its slowest disk takes about 0.18 s for a call, and three times the typical time more.

## Which replicas a write waits for
`CopysetReplication` had one rule for the second machine, one for the second rack and a timer, and all three assumed that the writer was a holder. `AwaitedReplicas` has one:
**a worker is needed if it would spread the files wider than the holders and the awaited workers that are not late.** The writer's own sync is one of the awaited.

| A replica is | If | Who steps in |
|---|---|---|
| Stalled | A chunk, or the writer's sync, has taken 0.2 s and four times the usual | A member, which needs its copy anyway |
| Lagging | The coordinators say so | Also a spare |
| Overdue | It has accepted nothing that was sent in the last second, plus four times what the first sync and a usual chunk took, plus its bytes at 4 MB/s. The link is not busy. | Also a spare, even a lagging one |

Nothing is overdue before some worker has synced the files, and the patience grows with the time that this took. That keeps an overloaded cluster from adding to its own load.
A writer that is on time is still waited for, since the next job usually reads the files there. So is a slow worker that is the only one outside a rack: no promise of durability was traded.

Once files are safe, a third copy that may wait is left to repair if its target both lags and is stalled. Writers would otherwise queue up without limit before it.
A replicated table waits half a second for its copies on lagging workers, where it waited for five.

## Measured
Twelve workers in two racks shared one machine, whose load from other work was 60 to 110 on 32 cores. Clients wrote small tables one after another, and each phase ran once for 6 to 25 s. **The times are only indications.**
Copies are `replica_bytes` over the tables' bytes, so 2 means that none was needless.

| | 8d2475ac8: jobs a second; 95th percentile; copies | Now |
|---|---|---|
| Healthy, 32 clients | 42; 1.2 s; 2.000 | 40; 1.1 s; 2.000 |
| All disks take 40 ms for a sync, and have long queues; 32 clients | 7.2; 5.4 s; 2.046 | 7.6; 4.8 s; 2.000 |
| Healthy, 4 clients | 37; 0.16 s; 2.000 | 26; 0.21 s; 2.000 |
| One disk takes 0.5 s: the first 6 s | 0; 7.2 s | 10; 1.3 s; 2.083 |
| The next 20 s | 0.4; 7.1 s | 28; 0.21 s; 2.083 |
| Then 32 clients | No job ended in 35 s | 57; 0.85 s; 2.083 |

Only the older build had its trained caches, which explains the third row. Side by side and both without them, three healthy phases gave 25.4, 26.7 and 23.3 jobs a second before, and 25.0, 25.4 and 25.5 now.
That includes [the commit's wait for its holders](bugs/store-commit-counts-vanished-holder.md).

No healthy worker was called slow. Jobs no longer waited, so admission needed no change for this fault.

## What failed
On a crowded machine the slow disk's worker was once `quick`, at 0.435. By reading, two things could do that. Its disk's figure was multiplied by the speed of its processor, which an avoided worker has to itself.
And the sync that was under way counted as served, which turned 0.5 s into 0.33. Both are corrected, and each has a test.

## Still open
- No spare steps in for a third copy. A compaction or a change of layout needs all three, and so waits for a slow member.
- A worker with twelve disks is avoided as a whole for one of them.
- A disk whose reads alone are slow is tried again every half minute, since a trial would be answered from the page cache.
