# Compiling only what pays

**In short.** The optimizing compiler takes a method when that has run for about as long as compiling it will take. Workers compile about a quarter as much in jobs 401 to 800, and those jobs cost them a fifth less.

## The problem
`night-1` took 349 ms of processor time for a job, with 81% of the machine busy, and the compilers had 32% of that. [Earlier flags](fixed-cost-of-a-job.md#what-the-compilers-still-do) had gained nothing.
One worker's compilation log had 6,300 optimized compilations with 6 MB of code, and 1,200 traps. No method had over 1.5% of their time. During jobs 401 to 800 there were about 370, of 12 ms each:
two thirds were a method's first, a fifth followed a trap, and a tenth were running loops, which cost twice as much and are then compiled again with their methods.

The JVM optimizes a loop after 40,000 turns, which take a third of a millisecond. That suits a process that runs one thing for ever, and not one with thousands of kernels that each run now and then.

## How it was measured
Eight workers of one cluster had different flags, in the shape of `night-1`. The machine had a load of 40 to 130 on 32 cores, so only rows of one table compare. Figures are milliseconds for a job and a worker, and then those of its compilers.

**Earlier trials had been blind.** Jobs gather on few workers, and avoid busy ones, so equal workers differed by a factor of two. With `-Dstowage.spreadJobs=true` each has one slice of every job, and they differ by 5%.

## Thresholds
Calls; least calls; calls and turns together; and turns of a running loop:

| Optimized after | Compiling, up to job 800 | Jobs 1-400 | 401-800 |
|---|---|---|---|
| 5,000; 600; 15,000; 40,000, as the JVM has it | 46 s | 44 + 39 | 29 + 17 |
| 15,000; 50; 200,000; 1,500,000 | 31 s | 46 + 34 | 33 + 3.6 |
| The same, and calls are counted up after 16 | 29 s | 45 + 27 | 34 + 2.8 |
| 50,000; 100; 1,500,000; 5,000,000 | 24 s | 56 + 26 | 46 + 2.6 |

**Part of that was a trap.** The JVM trusts a profile only from a fifth of these counts, so it now ignored most of the trained ones. It compiled quickly, but without knowing any receiver's type, and that code would have stayed slower for good.
`ProfileMaturityPercentage` restores them:

| 15,000 calls, unless it says otherwise | Traps | Jobs 1-400 | 401-800 | 801-1,200 |
|---|---|---|---|---|
| The JVM's thresholds | 438 | 46 + 44 | 29 + 19 | 30 + 5.8 |
| Trained profiles ignored | 275 | 47 + 28 | 35 + 2.8 | 36 + 1.9 |
| **Trusted** | 431 | 46 + 41 | 32 + 4.0 | 34 + 3.2 |
| 40,000 calls | | 47 + 42 | 34 + 4.4 | 35 + 3.0 |
| No traps for what was never seen | 64 | 53 + 39 | 39 + 5.9 | 42 + 1.6 |
| No guesses at types, nor two receivers inlined | | 53 + 29 | 35 + 9.4 | 37 + 5.8 |

The price is that more code waits in the tier that profiles, which makes jobs 801 to 1,200 about 2% dearer in all.

## What gained nothing
| Trial | Jobs 1-400 | 401-800 | Beside |
|---|---|---|---|
| All trained methods are compiled at the start, after every class has been initialized. That takes 30 s more. | 42 + 36 | 32 + 10.5 | 39 + 57; 25 + 13 |
| A cache that was trained on the night itself, as the bound for any better training | 43 + 44 | 28 + 14 | 40 + 50; 28 + 18 |
| Nine more kinds of job in the training | 46 + 51 | 31 + 6.9 | 47 + 44; 32 + 4.0 |
| That, trained with the new thresholds, which takes 0.6 of the time | 48 + 37 | 35 + 4.3 | The same |
| Inlining twice as much, 15 deep | 47 + 48 | 28 + 14 | 43 + 40; 28 + 4.5 |

The first two had the JVM's thresholds, and jobs were not spread. The guess had been that the late compilations were of methods that the training lacks, or that wait for their counts. They are a tail that any workload has.

## Other shapes
| | The JVM's thresholds | Now |
|---|---|---|
| Workers of one core: jobs 1-400 | 42 + 30 | 43 + 30 |
| 401-800 | 31 + 17 | 31 + 12 |
| 801-1,200 | 24 + 6.9 | 26 + 3.7 |
| TPC-DS at scale 0.5 on four workers, which nothing was tuned on: jobs 1-515 | 72 + 47 | 72 + 37 |
| One of four coordinators, at scale 0.01: its jobs 1-400 | 53 + 64 | 55 + 30 |
| 401-1,000 | 36 + 8.0 | 39 + 6.8 |

In TPC-DS's jobs 516 to 1,030 that became 57 + 9.8 against 60 + 6.2, which is even.

**On a full core** the compilers' priority matters more than the thresholds. Cold workers were each pinned to one core, at scale 0.3. Milliseconds for each of their first 160 jobs, without the compilers:

| Niceness of the quick and the optimizing compiler | The JVM's thresholds | Now |
|---|---|---|
| 5 and 10, [as at first](serving-first.md) | 36 | 41 |
| 0 | 31 | 32 |

## A shorter training
| Rounds of small jobs | A worker's time in the training | Jobs 1-400 | 401-800 | 801-1,200 |
|---|---|---|---|---|
| 12 | 75 s | 43 + 34 | 28 + 4.2 | 28 + 2.4 |
| 3 | 55 s | 42 + 26 | 29 + 4.3 | 28 + 2.2 |

Later rounds mark more methods for compiling, which gain next to nothing. A coordinator that was trained on seven rounds in all took 41 + 7.2 in its jobs 401 to 1,000, against 39 + 6.8 with thirteen. There are now four small rounds in place of ten.

## The catalog
Four followers of one cluster, at scale 0.01:

| | Jobs 1-400 | 401-800 | 2,401-2,800 |
|---|---|---|---|
| The quick compiler, and the serial collector | 7.2 + 1.0 | 6.2 + 0.0 | 6.3 + 0.0 |
| **Both compilers, without trained profiles** | 12.2 + 8.0 | 8.4 + 3.5 | 4.8 + 1.6 |
| That, with the workers' thresholds | 12.8 + 5.2 | 8.9 + 2.2 | 6.2 + 1.0 |
| Both, with a cache of a leader's, whose training took 88 s | 7.3 + 8.1 | 6.2 + 0.3 | 5.8 + 0.5 |

The optimizing compiler saves a follower about a fifth, and by calculation has paid for itself after 10,000 jobs. On 130 machines the leader took 55 ms a job without it. So members that `stowage node` starts with two cores have it, and those of `stowage up` do not.

## Where the time goes now
Jobs 401 to 800 in the shape of `night-1`, by profile, at a load of 160. Each floor is an estimate from the counts of a job: 15 tasks, about 60 calls, 8 files with three copies each, and two commands.

| Part | ms for a job | Floor | What would close the gap |
|---|---|---|---|
| Tasks: scans, operators, writers, outputs | 96 | Not studied here | |
| Compilers | 87, with a niceness that put their work off; 45 in an earlier run without | 0 | A JDK whose cache holds compiled code |
| Workers: calls, codecs, waking threads | 50 | 10 | A call wakes six threads. By estimate, answering notices on the I/O thread would spare a fifth of those. |
| Workers: files, syncs and copies | 35 | 10 | [A log for small files](fixed-cost-of-a-job.md#syncs) |
| Workers: serving and fetching exchanges | 15 | 8 | |
| Workers: scheduling, the collector, the rest | 17 | 8 | |
| Coordinator: parsing, planning and re-planning | 20 | 10 | Up to three searches for each job |
| Coordinator: the rest | 24 | 8 | |
| Three catalog members | 33 | 10 | Half is the kernel and the JVM, for Ratis's hand-offs and syncs. |

Stubs for calls through interfaces take about 5% of everything, spread over hundreds of streams and futures. Twice DuckDB's rate needs about 170 ms, so most of these gaps would have to close.

Two small things were found on the way. Every request for rows encoded and decoded its exchange's description anew, which had about 4% of the workers' samples on 130 machines.
And every call to the catalog began with a sleep of no time, which gives the core away: 0.7 ms each at a load of 120.

**Not tried:** choosing among a slice's holders by the tasks that the coordinator has sent, in place of the heartbeats' average. Waiting for a core was a tenth of the stages' time, and the commonest cause of their last worker.
