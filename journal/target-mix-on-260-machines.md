# The target's mix on 260 machines

## The question
The mix of small, medium and large jobs passes on one machine, at the size for 8 machines: 200 jobs on 12 workers were right, with a p99 of 1.4 s. That machine cannot show what happens when a job of 500 workers
runs beside many small ones on links of 100 Mbit/s. On 260 machines, do loading and checking each take under ten minutes, does the cluster keep up with 26,000 jobs an hour,
and do small jobs keep a p99 under 10 s, and under 30 s while machines fail?

## The machines
254 virtual machines of one core had two workers of 1.5 GB each, in racks of 20. Three catalog members had two cores each, and two coordinators eight. TLS was on, and there were no second layouts.
Tunnels and the hosts took about a quarter of each core, and some eight machines were much slower than the rest. Links were capped for the night, but **not for loading and checking**.
DuckDB answered for the small sets. The blind planner answered for the medium and the large one.

    ./stowage bench references mix.json --machines 260 --seed 752 --duckdb-scale 10
    ./stowage bench arrivals mix.json --url URL,URL --jobs 1 --seconds 1
    ./stowage bench arrivals mix.json --url URL,URL --no-load --jobs 2600 --seconds 360

## The first run failed
We stopped the load after twelve minutes. The median machine was 38% busy, and all waited for one slow machine after another.

| Seen | Cause | Change |
|---|---|---|
| A slow machine had 9,000 sockets, and its queue of accepts had overflowed 99,000 times | Its I/O thread accepted 16 connections a turn. 500 callers probed it every few seconds, found the queue full, took the link for cut, and connected again. | It accepts 1,024 a turn, and probes back off. |
| A quarter of a worker's time went to its I/O thread, much of that to handshakes | Connections were closed after twenty idle seconds, which is less than a stage | They last four minutes. |
| A coordinator spent three cores in `TaskRouter` | After each failed fetch it routed every waiting task again, round a holder that nobody could reach | It first takes all answers that have come, and gives up a holder that a tenth of the workers cannot reach. |
| Tables of 5 GB lay on all 508 workers | An exchange then makes 258,000 calls for a few kilobytes each | Beyond 128 slices, the width follows the root of the bytes. |

These were made together, so we do not know what each gains.

## The second run
Loading took 438 s, and the blind planner's checks 429 s. Two machines were lost meanwhile, for reasons that we could not see.

The night had the full rate of 26,000 jobs an hour, but lasted **six minutes and not fifteen**. A machine was destroyed at 187 s, a coordinator was killed at 217 s and the busiest catalog member at 247 s,
and a rack was cut off from 277 to 317 s. All 2,600 jobs were right, and the longest planning took 130 ms. The last job ended 52 s after the last arrival, and its copies 15 s later.

| Size | Jobs | Median, s | 99th percentile, s | Tasks' processor time, s | MB of exchanges; of copies |
|---|---|---|---|---|---|
| Small | 2,340 | 2.0 | **21** | 0.65 | 6; 6 |
| Medium | 234 | 6.4 | 75 | 7.7 | 101; 80 |
| Large | 26 | 36 | 157 | about 75 | about 1,500; 1,000 |

Small jobs' percentile is over the whole run, faults included. **It is not shown to be under 10 s without faults:** the worst minutes of all jobs were the second and third, before any planned fault.
Healthy workers on the slow machines were declared dead about 15 times, and repeated work moved 68 GB beside 94 GB of exchanges.

## Changed afterwards, and not yet tried on such machines
We do not know whether those workers were collecting garbage or behind with their sockets.

- Heartbeats have an I/O thread of their own, and a worker logs a long gap between two, with the collector's part.
- A worker encodes only a few requests for rows at a time, those of small exchanges first. Before, a small job's calls queued behind all of a large one's.
- Users' service fades by one factor for the whole tree. Walking it at each tick took 3% of a worker's time with 700 users.
- Tables that are loaded side by side get different widths, and follow the widest afterwards. That now goes several at a time. The large set's `legs` was still written twice.
- The catalog's leader took 0.65 of a core, a fifth or more of it for the benchmark's own reads of `system.tables`. Members of eight cores now get the optimizing compiler.

On one sampled machine the compilers still took 23% of the workers' time after 17 minutes, and tasks 27%.
