# Spreading the work of a dead or slow machine

**Decision.** When a worker is missing, each attempt shifts its share of the work along a chain of copysets, to a worker that the
attempt chooses at random. No file moves.

## The problem
Losing one machine of a hundred slowed a round by 1.6 times. A one-core worker has one slice, and only two other workers hold its
files. The first of them took the slice in every job, had twice the work, and every job waited for it.

## Options
| | Outcome |
|---|---|
| Several slices for each worker, in different copysets | Not built. With four, an exchange has sixteen times the shuffle partitions and a job four times the files, all night, for the sake of a rare fault. More copysets also make a loss of three machines likelier to lose data. |
| Cut the slice between its two other holders | Not built. Files are sorted by key and not by hash, so both would read all of it, and each would still have 1.5 shares. |
| **Chained declustering, a whole slice at a time** | Built, and now a step of `HolderBalancer` ([fan-out.md](fan-out.md)). |

B takes A's slice and hands its own to C, which holds it as a second copy, and so on, until the chain ends at a worker that keeps
two. Each attempt draws that worker from the nearest sixteen. One job is as uneven as before, but jobs that run side by side are
uneven in different places. In `JobFootprintTest`, no worker of 99 gets more than 1.12 times its share over 400 attempts.
The same happens after the dead worker has been removed from the placement, when 99 workers lead 100 copysets. An attempt keeps
its assignment, so that a slice's intermediate results stay on one worker.

## Slow machines
Heartbeats carry each worker's unfinished tasks for each core. An attempt treats a worker as missing with a probability that rises with that queue.

**What failed.** The machines that we rent differ in speed by a factor of two, and the slowest were at 85 to 90% of their core
while the fastest were at 56%. So we first relieved any worker whose queue was 1.25 times the median. That evened out the cores
(54 to 72%), but the round took 181 s, against 142 s in an earlier run without it: 16 workers at 100 Mbit/s, one run each, and the
hosts were busier in the later one. The tasks' own times showed the cost. A worker with two shares downloads twice as much over
the same link, so an exchange that took the median worker 30 s took it 44. Balancing cores unbalances links, and links are what
the customer lacks. A worker is now relieved only when its queue is more than three times the median plus one task, which
indicates a faulty machine and not merely a slower one.

**Tried again where the cores are the limit.** With 144 workers on 36 machines, 20 jobs at a time and links a fifth full, the coordinator changed
the rule every minute within one run. A worker was relieved above so many times the median queue, plus so many tasks.

| Rule | 3, 1 | 3, 1 | 1.3, 0.3 | 3, 1 | 1, 0.2 | 1.6, 0.5 | 3, 1 | 1.3, 0.3 | 1, 0.2 |
|---|---|---|---|---|---|---|---|---|---|
| Jobs in that minute | 188 | 175 | 199 | 182 | 188 | 240 | 278 | 282 | 238 |
| Use of the median machine's core | 79% | 77% | 86% | 82% | 86% | 85% | 86% | 82% | 87% |

The stricter rules filled the cores a little more, but the hosts' own ups and downs were larger than any gain. The rule stayed as it was.
