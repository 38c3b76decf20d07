# What the control plane costs a job

**In short.** A job costs the catalog one read and two commands, and coordinators do not cache tables.

## The problem
Coordinator and catalog together used more processor time for a freight job than its operators did. And at 600 workers they must
end 25 jobs a second, each with a task on every worker.

All figures are from four cores of a virtual machine whose other cores were busy. Its speed changed threefold within an hour, so
compare only within a table. Profiles are async-profiler's.

## Four workers: the profile is flat
We expected to find Calcite, re-planning and the checker. Half of both processes' time was the optimizing compiler instead.
CPU seconds for 200 jobs at scale 0.1, one run each:

| | Coordinator, first 200 | second | Catalog, first 200 | second |
|---|---|---|---|---|
| Both compilers | 32.8 | 23.8 | 37.7 | 22.7 |
| C1 only | 22.1 | 11.8 | 21.0 | 11.9 |

With C1, the coordinator's time was 16% binding, 12% search, 11% making and sending stages, 4.5% re-planning and 2.6% parsing
each query a second time, which is gone. The checker was 1.2% in the first plan and as much in the re-plans. No method of ours
had 3%. So no re-plan is skipped: nearly every one may change an exchange's width, and skipping all would save 4.5%.

The catalog's time was calls: gRPC, since replaced, was on the stack in 55% of its samples. A read or a command is three calls,
one to the leader and one to each follower. A job needs one read and two commands, but two things in the background asked about as
much again. The scrubber, which verifies stored files in the background, made three reads for each table, up to ten tables a
second, and the report of every job's third replicas got a log entry. Now the scrub takes sixteen small tables in two reads a
second, and reports of replicas are batched for a quarter of a second.

We then tried to do without the read, by planning from tables that the coordinator remembers. The trial verified nothing, so it
is a bound on the gain. CPU seconds for 160 jobs at scale 0.01, switched in turn in one warm cluster:

| | Coordinator | Catalog | Workers |
|---|---|---|---|
| The old scrub, and an entry for each report | 4.8, 4.5, 4.6 | 4.0, 4.0, 4.0 | 10.3, 11.0, 11.0 |
| **As it is** | 4.0, 4.7, 4.5 | 3.0, 3.3, 3.6 | 9.7, 11.4, 11.1 |
| Also planning from memory | 3.8, 4.3, 4.2 | 3.2, 3.0, 3.0 | 9.9, 10.7, 10.4 |

That is 3 ms a job at most, about what the workers' column varies by. To be right it would have to read again before every error,
`IF NOT EXISTS`, `EXPLAIN` and refusal of rights, and with several coordinators a wrong guess costs a plan and a log entry. It was
not kept. Lease reads were not tried, since they trust clocks. Ratis's metrics were 1.7% of the catalog, and were left.

`./stowage bench latency`, which makes a small table from another, gave medians of 24 and 17 ms (p99 74 and 28). While the host
was overloaded, with a quarter of the cores' time stolen at the worst, it gave 197 and 80 ms.

## Six hundred workers
`./stowage bench headroom` runs a real catalog of three and real coordinators. The workers are **simulated** in the benchmark's
process: each has a port, and joins, sends heartbeats and collects dead files with a real worker's code, but invents its task
reports. They never call each other, and they report every third copy late, which is the more expensive case. Tables have 600
partitions of 100 rows and five fields; every job runs on all 600 workers, and four of its five kinds write 600 files.

| Limit | Found by | Now |
|---|---|---|
| Every worker asked the catalog about 4,000 files every 4 s: 600,000 a second, under its lock | Arithmetic | The catalog names the attempts whose files have just died. Workers ask about those, and about 500 others in rotation. |
| Decoding a stage's schemes and senders' intervals was 17% of the simulated workers' time, besides parsing them | Profile | An even hash scheme travels as its count, and senders without intervals |
| Each of 600 workers' reports of third copies copied the table's 600 lists of holders | Profile: 13% of the catalog | One pass for all workers |
| Assigning a task to a worker made a set of each input's holders, several times; a replicated table has 600 | Reading the code | It tests the preferred worker first |
| A message to each writer about its third copies, and another to end the attempt | Counting | The first ends it |

The last three together, in turn on the overloaded host: 5.1 and 4.6 jobs a second before and 5.9 and 5.4 after, the coordinator's
374 and 403 ms a job becoming 300 and 308. The catalog's 165 and 200 became 171 and 166, which shows no gain.

On the calmer host, with **all processes on the same four cores**, which were the limit. So more coordinators could show only
that they cost little, not that they scale. One run each, 16 jobs at a time:

| Coordinators | C1 only: jobs a second | CPU ms a job: coordinators, catalog | With C2: jobs a second | CPU ms a job |
|---|---|---|---|---|
| 1 | 17.3 | 113, 50 | 27.6 | 64, 26 |
| 2 | 16.2 | 124, 61 | 26.2 | 73, 29 |
| 4 | 20.6 | 109, 41 | 25.4 | 81, 27 |

Here the loops over workers are hot, and C2 pays: start the nodes of a large cluster with
`STOWAGE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4`. The simulated workers took another 48 to 69 ms a job. What is left is some 1,600
messages a job, and no single method but the sockets' writes. By calculation, the first thing that more machines cannot relieve is
the catalog's one thread that applies commands: a third of its 26 ms over three members, or some 300 such jobs a second.

Heartbeats are one a second for each worker and coordinator. Tasks report once, when they end, and leases are renewed by one
message a worker. None of these grows with the jobs.

## A second pass
The freight night's 120 jobs at scale 0.01, replayed by three sessions on four one-core workers, on a very busy machine. The profile was flat again: a tenth of the coordinator's time is
interface dispatch under C1, and a quarter of the catalog's is system calls and waking threads.

Flags were tried on different coordinators and followers of one cluster, in the same run. CPU ms a job:

| | Coordinator: jobs 121-240; 481-960 | Follower: jobs 481-960; 1,921-3,840 | |
|---|---|---|---|
| As it was | 40.4; 28.7 | 6.3; 5.8 | |
| Compile after a tenth of the calls | 29.3; 26.2 | 5.4; 5.9 | Kept. Code that runs once a job was interpreted for 200 jobs. |
| Huge pages | 37.8; 28.1 | 6.0; 5.5 | Kept |
| The serial collector | 35.3; 27.6 | | Its pauses would cause elections. |
| *Another run:* as it was | 44.3; 27.3 | 7.0; 5.4 | |
| C2 | 100.0; 44.6 | 11.8; 6.4 | It had not paid after 3,840 jobs. |
| One carrier for virtual threads | 43.3; 27.6 | 7.1; 5.5 | No gain |

Three changes of code followed. Their shares are from the profiles, and were not timed one by one.
- The catalog's codec writes and reads the wire format itself, where it built protobuf messages by reflection. Decoding log entries fell from 9% of the catalog's samples to 4%. The bytes are the same.
- A read is confirmed with the followers that answered last, and the others are asked after 10 ms. That is two calls instead of three.
- The mark of applied entries stays open, and the log's folder is not listed at every sync. The two were 6% of the catalog.

Three pairs of clusters, of 7b34d893 and e048bf45, ran side by side. The later one also has kept plans, pools and the new engine. CPU ms a job:

| Jobs | Coordinator before | After | Catalog before | After | Workers before | After |
|---|---|---|---|---|---|---|
| 1-120 | 55, 49, 60 | 44, 37, 47 | 62, 55, 66 | 28, 25, 28 | 202, 183, 217 | 231, 212, 251 |
| 121-480 | 35, 38, 34 | 28, 27, 27 | 38, 41, 38 | 25, 27, 24 | 81, 83, 78 | 101, 102, 94 |
| 481-1,320 | 30, 33, 30 | 23, 25, 23 | 31, 34, 31 | 22, 25, 21 | 59, 64, 56 | 68, 73, 64 |

**The goal of halving both was met only for a cold catalog,** and a whole job is still far above 50 ms. The workers' share, which includes their compilers, has grown.

What is left in the catalog is Ratis's hand-overs between threads, three syncs for each command, and applying it three times. Sending entries to the spare follower in batches would save perhaps a tenth. It was not
tried, since it takes slack from every commit. Key samples did not show in the profile, and were left boxed. In the coordinator, planning is over a third, and making and sending stages a fifth.

## Fairness between coordinators
Each coordinator had an equal share of the jobs that may run at once, so an idle one wasted its share, and a user got one share at
each. The catalog already knows every waiting and running job. Now a busy coordinator reads their counts four times a second, and
works out its own max-min fair share; a user with jobs at n coordinators gets one n-th of a share at each. Tokens handed out by
one scheduler would be exact, but would put a call before every job. This was reasoned, and is tested by `ClusterJobCountsTest`,
`AdmissionQueueTest` and `AdmissionOverloadTest`; it was not measured under load.

Running jobs are never stopped, so a coordinator that has lent out its share gets it back as those jobs end, and keeps two in any
case. Jobs do not move between coordinators, and the limit on a queue is each coordinator's own.
