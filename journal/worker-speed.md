# Knowing which workers are slow

## The problem
[On 500 machines](target-mix-on-500-machines.md) every job waited for the slowest machine that it touched. Those machines sent their heartbeats on time, so nothing knew of them.

**The invariant:** whatever slows all workers alike makes none of them slow, and fewer than half are slow at any time. `WorkerSpeedEstimatorTest` checks it under random loads.

## What a worker measures
Only the chosen signals were built. The others were rejected by reasoning.

| Signal | Verdict |
|---|---|
| Tasks' times beside those of their stage | Skew and cold caches look like slowness, and a worker without tasks is never judged |
| Processor time for each second that a task held a core | A task that waits for a store or a stream would make its worker look slow |
| **The kernel's count of a task thread's time running and waiting to run,** with the time that the host steals | Exact for other programs and quotas. A queue of the worker's own tasks does not count. It misses a stopped process, and needs Linux. |
| **The processor time of a fixed piece of native work** | Compares processors, whatever the jobs and however cold the JVM |
| **How late a sleeping thread wakes** | Shows stalls even without work. The sleeps are random, since a fixed period can fall in step with the stalls. |
| **The heartbeats' round trip** | Shows a bad network. It counts only after five seconds in which the link carried no rows. |
| **The time for which a disk is busy with each call** | Came later; see [slow-disks.md](slow-disks.md) |

A slow worker gets no tasks, so it computes for a tenth of each second in their place. Forgetting the verdict after a while would have made it swing, and trials on all idle workers would cost 600 of them 60 cores.

## What it showed
Eight workers shared four cores, on a machine with a load of about 140. Each case ran once.

| Case | Slow after | Its speed | Quick again after |
|---|---|---|---|
| Healthy, for 20 s | Never | 0.67 to 1.46 | |
| Stopped for 75 ms in every 100, with a window of 40 wakings that is now 30 | 5.6 s | 0.26 to 0.31 | 2.3 s |
| Sixteen busy loops on its core | 4.5 s, and it stayed so without jobs | 0.18 to 0.30 | 2.5 s, without any task |

## What failed
- We first averaged each worker's share and then compared the averages. When the whole machine got busier, the workers that had tasks were compared with the old shares of idle ones, and were called slow.
  Now each share is compared with the median of its own second, and the differences are averaged.
- Shares were cut off at a tenth, so that one bad second would not count for much. On a machine where the median was a fifth, that hid everything. The limit is now relative.
- Round trips were first ignored only under the link's pressure. Small jobs fill a link of 2 Mbit/s without raising that, so its worker was called slow, and `SlowNetworkTest` failed on the repeated tasks.
- The median of a new worker's first timings of the fixed work once made it slow. Other threads only ever add to that time, so the quickest runs count now.

## Busy is not slow
On [200 machines](where-the-time-goes.md) workers were called slow 430 times during a load, and 1,670 times once their tasks had a niceness. Their tasks did wait for the processor, but behind our own threads: serving, the compilers, the collector, and the machine's other workers.
Comparing with the median did not help, since a load is never spread evenly. Speed must say what the machine gives. What we have put on it is the queue, which heartbeats report anyway.

| Who had the processor | How it is excused |
|---|---|
| The worker's other threads | The whole process's time counts as obtained, but only that which it got while it had a task |
| Other workers on the same processors | Each reports an id of its kernel and processor mask, and how much of those it used. The coordinator adds the neighbours' shares. |
| The worker itself, when its sleeping thread woke late | The delay is reduced by the share that the process used during that sleep |

The first draft excused the process's time over the whole second. By calculation, a starved worker that only serves fetches would then have hidden its trial's waits behind that work, and swung between slow and quick.
Grouping by the machine's name would have let pinned workers excuse each other. One gap is left: a worker under a quota of its own looks quicker than it is while its neighbours are busy.

## Jobs' complaints
The list of workers that jobs had failed to use was a verdict of its own, which only the choice of tasks read. So writers still sent their awaited copies to such a worker, and repair still copied from it.
It is now evidence (`JobComplaints`) for one field of `WorkerHealth`, and an avoided worker lags for everybody. Fewer than half can be avoided.

## Writes and repair
Workers learn who lags from the replies to their heartbeats. `CopysetReplication` has one new rule: a copy on its way to a lagging worker does not keep a quick one from being sent its own. So a quick member
goes first, a spare steps in if no member is quick, and both hold for the copy in another rack. The lagging member still gets its copy, and repair removes the surplus. The rule is applied again every 125 ms, where a spare used to be
tried after 1.5 s and more. `ReplicationTest` checks it with targets that never answer. Its gain in time was not measured by itself.

A verdict takes two to five seconds, and a worker with a backlog holds its third copies back, so just then the two members did not race. The writer now judges too: a peer is stalled when a chunk has waited for four times
the usual delay (`UnansweredChunks`). The third copy then moves to the foreground. That costs no bytes, so it needs no budget. A spare, which does cost bytes, needs the verdict or [a longer delay](slow-disks.md).

[The ping before a commit](publish.md#the-call-to-the-holders) stays. A holder that has not answered is given up once copying its files at 10 MB/s would have taken no longer than the wait, and after 0.3 s at the least.
That happens once for a commit, and never on a busy link, so it cannot use up the job's retries. Repair copies from quick holders, starts no background copy to a silent worker, and takes another route for an urgent one.
