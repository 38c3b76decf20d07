# Repeats on slow links

## The problem
`SlowNetworkTest` runs eight jobs on links of 2 Mbit/s, and allows 2% of repeated bytes. On a busy machine it saw 14 to 19% in two of four runs. On 493 machines we had the opposite fault: while a tenth of the links
were busy, no task that uses the network was hedged or recalled, however few its bytes, and 46% of small jobs' tails were waits in a queue.

Logs of the heartbeats and of each hedge showed three causes.
- **A slow link is not always busy.** Its pressure counts only the time in which more waits than a window holds. It stayed at 0 on links that took three seconds for one task's input, so hedges for crowding went ahead.
- **A link that fills at once holds up the heartbeat that would say so.** A worker was silent five seconds into the night, and five jobs repeated its tasks.
- **A thread without a processor looked stalled,** and a stalled task was hedged whatever the link.

**The invariant:** on slow links, repeats that only save time send at most a fiftieth of what those links have carried. `RepeatAllowanceTest` checks it on random sequences.

## The options
| Option | Verdict |
|---|---|
| No hedge on a busy link (bf6c01c26) | It misses slow links that are not busy, and strands small jobs in a large cluster |
| Four seconds of patience for every silence | Each real pause would cost that much |
| Price a repeat by its bytes over the link's rate | No worker knows its rate: the smallest window already supposes 1.5 MB/s |
| **An allowance of bytes, earned by what slow links carry** | Chosen. It needs no rate, and grows with the cluster |

Heartbeats now say whether the last transfers were long on the wire. A silence counts as possible congestion for four seconds, unless the port answers within 0.1 s, as that of a paused process does.
The cost is that a machine which is cut off or frozen holds up tasks with much input for 4 s, and not 1.5.

With that alone, three runs at a load of 170 had no hedges, but recalls wasted 1.0, 1.1 and 4.5%. They came in the first six seconds, before two workers had called their links slow, and they moved tasks between workers that were equally crowded.
So a task that has fetched its own input now leaves only for a worker with no other work, unless it must. Three more runs then wasted 0, 0 and 0.6%.

A repeat is priced by its unpacked bytes, as `retry_bytes` counts it, and the allowance is earned by bytes on the wire. So the true share is several times smaller.
