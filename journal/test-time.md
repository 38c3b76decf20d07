# How long the test command takes

**The problem.** `./mvnw verify` took 35 minutes on 32 cores, because it ran one module and one test class at a time. Most of that
time is spent waiting, for processes to start or for a fault to last its length. The aim is 12 minutes, with no test made weaker.

**The decision.** Modules, and the test classes within a module, run side by side in *lanes*: one for every 4 cores and 12 GB. Each
lane is a JVM of its own, so tests share no static state. A machine with 2 cores gets one lane, and runs the tests as before.
No test's limits, workload or seed changed.

Times are from one run each, on 24 cores (six lanes) of a machine that other builds kept at a load of 20 to 70.

| | Until the acceptance tests start | Acceptance tests | In all |
|---|---|---|---|
| One thing at a time (an earlier measurement, on 32 cores) | | | 35 min |
| Six lanes | 4:00 | 6:11 | 10:11 |
| With 13 more acceptance tests, and a load of 75 to 155 | 8:14 | 8:46 | 17:01 |
| Eight lanes on 32 idle cores, at 4a22d839, downloading the libraries as it went | 3:50 | 6:00 | 9:50 |

The third row shows mostly the load: the module `model`, which had hardly changed, took 56 s instead of 23. In the first of these runs, the acceptance tests waited two minutes for `./stowage` to build and train
itself. The module `launcher` now does that beside the unit tests. What remains in series is the chain of modules, since Maven starts
one only when those that it uses have passed their tests.

**On 2 cores** (`taskset -c 30-31 .ci/run` at bb4ff64, beside other work on the machine's other cores), the command passed at its first try, in
47 minutes. All 2,033 tests ran, and none was skipped. The acceptance tests took 36 minutes of that, the longest being the rolling upgrade with 389 s.
All its processes together peaked at 10.5 GB of resident memory, sampled every three seconds. The machine's memory was not limited.

**Options that were not taken** (reasoned, not measured).
- JUnit's threads instead of JVMs. Some tests measure the heap or own a scheduler, and every new test would have to know its neighbours.
- Maven's own `-T1C` and `forkCount=1C`. They follow the cores but not the memory, and each real cluster takes 2 to 5 GB.
- One cluster for all the acceptance tests. Most of them kill, wipe or drain nodes, and would then depend on their order.

**What had to change first.** `stowage up` drew ports at random, and took one as free if nothing listened on it. A node that is down or
not yet started does not listen, and with several clusters at a time we estimated a clash in one run of three. All of a user's clusters
now take ports in turn from one counter. The catalog's tests keep their ports apart within one JVM, so that module has one lane.

## The reproductions run beside the unit tests
At 0062ef1b7 `.ci/run` took 38 minutes: about 15 for the chain of modules, 16 for the acceptance tests and 7 for the reproductions. The chain leaves most cores idle, since the catalog and the coordinator each compile on one thread.
The reproductions need only `./stowage`, so the module `launcher` now runs them as soon as that is built.

## The order of the classes, and one slow test
At 74c471ed8 `.ci/run` took 31 minutes on 32 cores: 14.5 for the chain of modules, of which the catalog and the coordinator took 6 each, and then 16.5 for the acceptance tests. The reproductions ran beside both, for the first 20 minutes, and were not the limit.

| Change | Gain | How we know |
|---|---|---|
| `CatalogCodecTest` checks the sample replies once for each kind of request. It had repeated them for each sample of the request, which their encoding does not depend on. | It held up the catalog's only lane for 120 s, and now takes a third of the processor time or less | Run alone: 116 s of processor time before, and 39 s after |
| Classes run in the order of their names, and not in that of the file system, which had put the coordinator's longest last | About a minute | Calculated from one run's times, on eight lanes |
| The acceptance tests take the reverse order | No time. The first real cluster starts after 340 s in place of 65, and so meets few of the reproductions' clusters. | Likewise |

The best possible order would save the acceptance tests only 66 s more, since their classes take 7,000 s in all. More lanes, or modules that do not wait for each other's tests, would raise the peak load, at which tests have failed.

**A wrong guess: that tests fail because workers' tasks are niced.** `stowage up` gives each node a session, and Linux divides the cores between sessions first, so a niceness counts only within its node. Workers inside a test's JVM are not niced at all.
The effect is the reverse: all of Maven's JVMs together had the weight of one node, and the reproductions' clients and mock servers were among them. Each reproduction now has a session of its own. What that gains was not measured.
Where the kernel does not group by sessions, as within one container, [tasks do yield to other programs](serving-first.md#what-a-niceness-drags-along).

## A reproduction that could miss its bug
One whole build failed in the reproductions, and its cut log did not name the script. So `.ci/run` now names them last. The likely one is `external-folder-appears-file-by-file`, whose bug is open and must therefore show.
It listed a folder during ten exports, whose files get their names within a moment. A listing caught that in 68 of 100 exports, but only in 13 when it was starved of its core, and all ten then miss in a quarter of the runs.
It now goes on until it has seen the bug, for up to 500 exports. Its control has become an assertion, since a failed control had counted as the bug.
