# Warming up

**In short.** Builds are trained into an ahead-of-time cache, and only large workers and coordinators use the optimizing compiler.

**Problem.** A night at scale 1 is over before the JVM has settled. By CPU time per thread, compilers took 100 of the 280 seconds of
the first 200 jobs, and much of the rest ran in profiling code. Eight processes each compile the same methods, and C2 had not
finished after 600 jobs.

**How it was measured.** Four workers of `2g` do equal shares of the same jobs, so each was given other flags *in the same run*, and
likewise the catalog's followers. All were pinned to four cores of a busy machine, where the same work cost up to 1.6 times as much
in one run as in another. So only rows of one table compare. Each is one run; workers with the same flags differed by up to 5%.
Figures are CPU seconds of one process, on freight jobs at scale 1 that were not read back, unless said otherwise.

## Compiling less
| Worker | Jobs 1-40 | 41-120 | 121-200 | Of all that, C2 |
|---|---|---|---|---|
| The JVM's defaults (and a compilation log) | 28.4 | 22.8 | 19.5 | 21.2 |
| C2 for kernels only, by a directives file | 24.4 | 19.6 | 18.1 | 20.1 |
| The same, inlining modestly, huge pages | 23.2 | 17.3 | 14.1 | 11.1 |
| C1 only | 15.4 | 13.7 | 14.0 | |

The guess was that C2 wasted its time on Netty and gRPC, or on deoptimizations. The log showed three quarters of it in our own kernels,
and only 270 traps. A kernel is called once a batch, yet it is hot, so it was inlined with its loops into every caller. Smaller inlining
budgets cure that, and then the directives add nothing:

| Worker | Jobs 1-40 | 41-200 | 201-400 |
|---|---|---|---|
| **Modest inlining** (100 bytes, 1,000 of code, 9 deep) | 20.7 | 27.2 | 24.9 |
| The same, with the directives | 20.8 | 26.3 | 26.4 |
| Half those sizes, with the directives | 18.7 | 24.0 | 25.4 |
| C1 only | 13.4 | 24.4 | 30.4 |

Halving again made the operators 6% slower for good, and with loop unswitching, peeling and traps off as well, 23%.
Modest inlining costs them nothing; see scale 3 below.

C1 alone wins for the first few hundred jobs, even on a worker. But C2's price is paid once, and C1's without end. So a worker keeps C2
unless it is under 512 MB, where it is one of many and C2 also costs 15 MB. One core is no reason: at scale 0.3 C1 led by 32 to 41
after 560 jobs, but leaving compilation aside it was by then 12% behind, and 35% on operators.

**The catalog and the coordinator** have flat profiles, and use C1 alone. A follower took 20.0 with C2 from its start to job 200,
and 11.0 with C1 and the serial collector. A middle way failed: a cache trained without C2, with profiling put off 2,500-fold so that
only the hottest methods would reach it, took 7.7 for jobs 201-400 against C1's 4.9. Code that counts its calls is not free.
But hard plans are several times slower under C1 (`bench planning`: a median of 234 ms, barely warm, profiled and on shared cores,
against 21 ms), so a coordinator with eight cores keeps C2. `up` gives it as many from 32 workers on.

## An ahead-of-time cache
The JDK's cache holds linked classes and, for hot methods, their profiles. It holds no compiled code.

| Worker | Start | Jobs 1-40 | 41-200 |
|---|---|---|---|
| No cache | 2.6 | 22.2 | 29.6 |
| Classes only | 1.6 | 21.8 | 29.5 |
| Classes and profiles, trained on these very jobs | 1.8 | 18.6 | 22.2 |
| *Another run:* no cache | 2.7 | 22.5 | 32.4 |
| **Trained on a public library's tables** | 1.7 | 16.9 | 27.6 |

The training (`cli.training`) shares no table or job with a benchmark, and keeps the whole gain. The profiles were thought to be
the reason. They are the lesser one: a cache trained without any cost only 6% more. What counts is that the JVM knows which
methods are called only moderately often, and leaves them out of the profiling tier.

The price is about 40 s more for each build (70 s in all on two cores, before [the training was made longer](flat-profile.md#the-training-was-too-short-about-10)), and 250 MB. Training in the background was not tried: it would disturb the first
jobs, and make speed depend on timing. A JVM ignores a cache that does not fit: tried with another object layout, and expected
with another JDK or a heap of over 32 GB. A build that is copied elsewhere keeps its caches, on JDK 25.0.3 even if its dates change.
The training may fail without failing the build, so `ClusterLifecycleTest` checks that nodes really map their caches.

`AOTCompileEagerly` and `SkipTier2IfPossible` changed nothing but the start, from 1.6 to 2.6-3.0. Running some small jobs at each
start brought the first 40 from about 17 to 10.5, but itself cost 8. It was left out: every restart would pay, and loading the
tables does part of it anyway.

## The collector
| Worker, with huge pages | Jobs 1-40 | 41-200 | 201-400 | Collector's share | Peak MB |
|---|---|---|---|---|---|
| Parallel, adaptive sizes | 26.9 | 39.5 | 39.3 | 6.8 | 1,897 |
| **Whole heap from the start, survivors a fifth of the young each** | 26.4 | 38.9 | 37.9 | 4.0 | 946 |
| Young generation of 400 MB | 26.8 | 42.3 | 40.1 | 6.9 | 1,012 |
| Two threads for the collector and for virtual threads | 27.0 | 43.1 | 39.1 | 6.7 | 1,950 |

A young generation that fits the caches was a wrong guess: at 128 MB the collector took 18 s for 3, because hash tables and task
outputs were promoted. At scale 3 and a heap of 7 GB, the full third took 79 for 160 jobs and one of 1 GB 84. G1 with 3 GB took
88, and its barriers made operators 8% slower. Huge pages made operators 7-17% faster once warm, but memory is expensive to touch
for the first time on this virtual machine, so over the first 200 jobs they only break even.

Workers of one core have other settings since [worker-cpu.md](worker-cpu.md).

## At scale 3
| Worker | Jobs 1-40 | 41-160 | 161-280 | Operators in the last |
|---|---|---|---|---|
| A cache of classes only, and the old flags | 43.8 | 69.6 | 53.7 | 30.4 |
| As shipped, but with the JVM's inlining | 38.2 | 56.8 | 48.6 | 28.9 |
| **As shipped** | 35.2 | 50.9 | 44.6 | 28.7 |

What is left: compilers still take a third of a worker's first 40 jobs and a quarter of its first 200 at scale 1. With `2g` at scale 3
the collector takes 11%, against 3% with a heap of 7 GB.

## All together
The whole cluster, in two alternating pairs of runs on the same code, which other changes had by then made much cheaper:

| | Start, CPU s | Jobs 1-40 | 41-200 | Seconds for the 200 |
|---|---|---|---|---|
| The old flags, no caches | 18.1, 22.5 | 47.8, 59.4 | 77.9, 83.8 | 31.3, 35.8 |
| **As shipped** | 7.7, 10.3 | 34.4, 39.3 | 53.0, 55.7 | 21.9, 23.9 |

## Small workers
| `180m`, one core | Start, CPU s | Idle MB | Busy MB | Of that, its own | Heap MB |
|---|---|---|---|---|---|
| No cache, C2 | 3.2 | 88 | 171 | 140 | 54 |
| Cache, C2 | 2.0 | 104 | 167 | 117 | 54 |
| Cache, C1 | 1.5 | 101 | 152 | 105 | 54 |
| The same, after gRPC had gone | 1.2 | 84-90 | 147 | 104 | 54 |
| **The same, with the room given to the heap** | 1.0 | 83 | 166 | 116 | 70 |

The cache is mapped at its own address, so that processes share the 25 MB of it that they do not write to.
The command itself gains little: `sql -c` went from 1.15 to 0.9 s and `status` from 1.75 to 1.4, on the busy machine.

## Sealed jars
A coordinator's cache once had classes of the LDAP library, which a method reference had linked during training. That jar's packages are sealed, and every JVM that used the cache ended with a sealing violation.
So the library stays behind `UserDirectory`. Any test that starts a cluster from a trained build shows such a fault.
