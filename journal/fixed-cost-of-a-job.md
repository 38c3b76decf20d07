# What a job costs apart from its rows

**In short.** Coordinators use the optimizing compiler, the training has hundreds of small jobs, and a copy takes two syncs in place of three.

## The problem
A job with almost no rows took 107 ms of processor time in all nodes, against a calculated floor of about 30. In a profile of the night at scale 1 on eight workers, after 560 jobs:

| Share of all nodes' time | |
|---|---|
| Workers' tasks | 27% |
| Workers' calls, stages, exchanges and copies, with their system calls | 34% |
| Workers' compilers | 15% |
| Coordinator; catalog | 12%; 9% |
| Of all that: workers' code that only the quick compiler had seen | 10% |
| Of all that: allocating lambdas, for which that compiler calls into the JVM | 3% |

All runs here shared a machine that had a load of 60 to 130 on 32 cores. So variants ran side by side in one cluster, or clusters took turns, and only figures of one table compare.

## The coordinator's compiler
Four coordinators of one cluster each ran a quarter of the jobs at scale 0.01. Milliseconds for a job, and those of the compilers:

| Its jobs | 1-100 | 101-200 | 301-400 | 701-800 |
|---|---|---|---|---|
| The quick compiler | 86 + 8 | 57 + 1 | 50 + 0 | 52 + 0 |
| Both, without trained profiles | 108 + 90 | 64 + 47 | 44 + 30 | 38 + 16 |
| **Both, trained with both** | 119 + 100 | 57 + 38 | 40 + 14 | 37 + 6 |
| The same, with low thresholds for the quick one | 112 + 102 | 59 + 39 | 37 + 15 | 34 + 10 |

The last row took 12 s of compiling before its first job, against 5, so it was not chosen. The compiler has paid for itself after about 1,500 jobs.

**The catalog keeps the quick compiler.** With both and a cache trained with both, a follower took 9.4 + 3 ms after 960 jobs, against 8.5 to 10.4. The training has one member, so it knows no follower's code.

## Small jobs in the training
The training ran 75 jobs, so code that runs once for a job, a task or a file was never hot in it. A cache keeps such methods away from the optimizing compiler for tens of thousands of calls.
It now runs 250 more jobs on a fiftieth of the rows. Two workers of one cluster for each variant, jobs 641 to 960 at scale 1, for each worker:

| Cache | ms for a job | Compilers |
|---|---|---|
| As before | 35.6 | 5.6 |
| **With small jobs, thresholds x 0.2** | 32.0 | 7.9 |
| Thresholds x 0.05 | 37.8 | 6.1 |
| That, and the workers compile three times later | 44.9 | 4.4 |

Workers hold different slices, so differences under a tenth mean little. Compiling later was a wrong guess: it saves less than it costs.

Two whole clusters in the shape of `night-1`, in turns. The new one also has [five kernels](five-kernels.md), which gain about 1% here, and the change to syncs below:

| Jobs | 1-160 | 161-320 | 321-480 | 481-640 | 641-800 | 801-960 |
|---|---|---|---|---|---|---|
| Before: ms for a job in all nodes | 1,104 | 565 | 497 | 516 | 456 | 449 |
| After | 1,278 | 714 | 536 | 475 | 404 | 394 |
| Before, without compilers | 774 | 439 | 413 | 424 | 406 | 392 |
| After, without compilers | 627 | 507 | 405 | 370 | 316 | 322 |

So the first 300 jobs cost a fifth more, and later ones a fifth less once the compilers rest.

## What the compilers still do
After 800 jobs they had a quarter of all nodes' time. A seventh of that was on threads that have ended, which the benchmarks count as other work. Four fifths of the late compilations were a method's first.
Two workers of one cluster for each row, in milliseconds for a job and a worker, and those of the compilers:

| Flags | Jobs 1-320 | 481-800 |
|---|---|---|
| **As shipped** | 58 + 49 | 33 + 9 |
| No traps for branches that were never taken, so no repeated compilations | 61 + 49 | 36 + 11 |
| Running loops are compiled ten times later, and their methods sooner | 66 + 37 | 33 + 11 |
| No trained profiles | 70 + 32 | 33 + 12 |

None gained. Every worker compiles about 4,000 methods, and the JDK's cache cannot hold compiled code.

**The compilers then ate the whole gain of `night-1`.** On a quiet machine it took 349 ms a job against 339, of which they had 32% against 17%. A method that was hot in the training is optimized only when
its calls are first counted up, which is after 2,048. For code that runs once for a task, that fell among the timed jobs. Jobs 401 to 800, in two runs with the variants on other nodes:

| Counted up after | A worker | A coordinator, of two |
|---|---|---|
| 2,048 calls | 26.3 + 8.5; 24.0 + 8.6 | 20.4 + 6.9; 18.3 + 6.8 |
| 512 | 26.4 + 8.5 | |
| **128** | 25.5 + 7.1; 22.7 + 6.2 | 18.7 + 6.4; 17.4 + 4.7 |
| 16,384 | 28.0 + 7.1 | |

It compiles the same methods earlier, so only nodes with four cores do it.

## Syncs
A copy synced its bytes, its folder, and [the number of its attempt](bugs/raft-stray-file-stops-catalog.md). That number now travels in an extended attribute of the folder, which the folder's sync covers.
The file `witnessed` is still written, so earlier stores open as they are. A file system without such attributes gets the third sync as before.

- **A log for small files** would need one sync. A prototype gained 1.19 times on empty jobs and 1.09 at scale 5, without recovery or compaction. It would also keep erased rows until it is compacted. It was not built.
- **Reserving numbers ahead** needs almost no sync, but lets a foreign file with a near number stop the catalog.
- **Creating a file** had 4% at scale 1, and 13% of empty jobs. Two thirds of that was ext4 without a journal, which passes over every recently deleted inode. Using deleted files again would avoid it, but would damage open readers and hard links.

## Caches on another JDK
The JVM ignores a cache that another JDK has made. A build now records its JDK. `stowage up` trains it again if that differs, and `stowage node` says how to.
A worker under 512 MB logs that it lacks the optimizing compiler.

That training took about 400 CPU seconds. [It has since been shortened, and the thresholds raised](compile-what-pays.md).

## Where it stands
Two clusters took turns: 04b6a0b5, and this work together with narrower widths and fewer workers for a job. Milliseconds for a job in all nodes, and those of the compilers:

| | 04b6a0b5 | Now |
|---|---|---|
| Scale 0.01 on four workers, jobs 1,281 to 1,600 | 139 + 19 | 98 + 26 |
| Of that: workers; coordinator; three catalog members | 65; 39; 35 | 40; 26; 33 |
| Scale 1 on eight workers, jobs 481 to 800 | 389 + 68 | 319 + 93 |

The goal of 50 ms for an empty job was missed. The catalog is now a third of it, and half of the catalog's time is in the kernel and the JVM, for syncs, sockets and waking threads.
Calls still change threads six times. Folding the output checksum into packing was not tried, since that checksum has 1.1% of the night at scale 5.
