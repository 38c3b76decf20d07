# Workers that are alive but cannot be reached

**Decision.** A coordinator remembers the workers that two attempts have given up, and later attempts leave them out from the start, for a minute or longer.

## The problem
In the hour on 600 workers, a rack came back from a planned cut but could not reach two other machines for three minutes. Every worker still sent
heartbeats, so none was declared dead. The 99th percentile rose from 10 to 115 s, far more than for the loss of the whole rack.

Giving a worker up affected one attempt only. So every job first waited six seconds for a silent worker, then repeated that worker's tasks, and then met the next silent one.

**Wrong guess: the connections already remember.** A caller does fail at once on a link that it has found cut, and with six workers the second job across a cut
takes no longer than usual (5.9 s, after 12.2 for the first). But the rack and the two machines make 320 pairs of workers. Each pair must find out for itself, and forgets after 36 s.

## Options
| | |
|---|---|
| Declare such a worker dead | Not built. Its files would be copied elsewhere, and one worker with a bad link could have healthy ones removed. |
| Keep the broken pairs, and route around them through relays | Not built. It keeps all the cores, but an exchange would need a route for each pair. |
| **Leave the worker out of new attempts** | Built, as `UnreachableWorkerList`. It stays up, keeps its files, and is used again as soon as an input can be read from nobody else. At most a quarter of the workers are left out. |

## What it showed
600 workers on 150 machines with links of 100 Mbit/s, and 450 jobs in three minutes. After the first minute, ten machines were cut off from two others for two minutes.
One run each, on the same cluster; only the coordinators were replaced. All jobs were right.

| | p50 s | p99 s | Slowest | Tasks repeated | Bytes repeated |
|---|---|---|---|---|---|
| 4a22d839 | 22.4 | 144 | 169 | 11,105 | 692 MB |
| With the list | 4.2 | 31 | 58 | 1,410 | 83 MB |

The old code ran first, after a few idle minutes, and the jobs of its first minute were slow too (a median of 29.5 s, against 2.7). Some of those ran into the cut, but we did
not confirm that this explains it, so the gain may be overstated. The jobs sent in the minute in which the cut began still had a p99 of 46 s, which is over the target of three times the usual.

## What is left
- A single broken link no longer puts either end on the list: [rows are forwarded round it](bugs/job-one-broken-link-fails-writes.md). The list holds the workers that nobody
  reaches, that reach few others, or whose tasks hang. The table above was measured before that.
- Each coordinator keeps its own list, and no system table shows it.
