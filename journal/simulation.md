# Simulating the cluster

**In short.** Unmodified nodes run on one thread with simulated time, networks and disks, so that a seed repeats a whole run.

## The problem
The faults that break a protocol are rare orders of ordinary events, and a test of real processes cannot repeat the one that failed.
We wanted thousands of runs of the production logic, each decided by a seed. But that logic is plain blocking Java, with
`Thread.sleep`, futures that time out, executors and random jitter, in some forty places.

## Options
Only the last was built. The others were set aside by reasoning.

| | Why not |
|---|---|
| Pass a clock, an executor and a random source to everything | It changes every constructor, and the first forgotten `nanoTime` silently makes seeds unrepeatable. |
| Production coordinators, and model workers that compute a digest of their inputs | A model needs its own account of every operator, and of syncing, copying and collecting, which is where the races are. |
| **Run whole nodes as they are, and replace the JDK under them** | |

A virtual thread can be given a scheduler, which the threads that it starts inherit. Each simulated process is such a scheduler,
and feeds one queue of events. A crash drops its steps, and a pause holds them. `ShimmingClassLoader` redirects the calls for
time, random numbers, disks and sockets as classes load, and fails a run that makes a timed call of `java.util.concurrent` for
which it has no shim. The price is two private parts of the JDK, both in `VirtualThreadStepper`.

| Runs as in production | Is replaced |
|---|---|
| `CoordinatorNode`: sessions, SQL, optimizer, admission, jobs, dispatch, takeover, membership, repair, scrub | The PostgreSQL gateway, by direct calls |
| `WorkerNode`: operators on real rows, exchanges, Parquet files, copies, garbage | Its disk, by one in memory that loses what was not synced |
| Protobuf, services and their callers, `RemoteCatalog` | Netty, by links that lose, delay and repeat |
| `CatalogState`, its snapshots, `RejoinProtocol` and `RejoinStatus` | Ratis and the member around it, by a textbook Raft whose reads go through the log |

## A seed
Three or five catalog members, two or three coordinators, and four to six workers, one of which joins late. Three clients insert
rows, split partitions, change layouts, join and count, under job keys that they send again. About half of eighteen kinds of fault
are injected for up to 45 s. Any machine may lose its power, but only one ever loses synced files, and the catalog's bad disks
stay within [its limits](../docs/catalog.md). In half of the seeds, two more clients [build and read second layouts](testing-second-layouts.md).

- **Clients check** that each batch of rows is whole or absent in every answer, that confirmed ones are there and failed ones never,
  that a counter equals its confirmed increments, and that a key has one outcome.
- **The invariant checker compares** each command with the disks: a published file was synced on two machines, no stale attempt
  publishes, no listed or last copy is deleted, no copy is counted that does not exist, and no committed entry is lost.
- **After the faults** every job ends, every file has three sound copies, and each disk holds exactly the files listed for it.

It does not cover `COPY`, spilling, overload, the byte bound, skewed clocks or an orderly shutdown. Threads change only where they
block, so it finds no data races.

## What it found
Both were first suspected from reading, and both showed in the first 200 seeds. Each has a test in `JobFaultToleranceTest`.

- **A copy that was not there** (7 seeds). A worker lists its files when it asks which of them are dead, and was credited with
  those that the catalog did not know it had. If that question came late, after the worker had deleted a surplus copy, the copy
  counted again, and repair could give up a real one for it. The question now says how old its list is.
- **A job queued for ever** (1 seed). A coordinator adopted a job, was itself declared dead, and adopted the job again under its new
  name. It took the old thread, which was about to be fenced, for the job's runner.

Seed 5345 of the first long run found a third, which cost only time: repair held a lock while it called the catalog, and a transfer
that ended late waited for it. The same seed passed once the lock was let go.

A review of the catalog found one more, which no seed has shown: a copy reported damaged was given up even when its only other
holders were dead. It found nothing unsound in the rejoin protocol.

Of the other 39 failures among those 200 seeds, all were the simulation's own. It took "this partition cannot be split" and "no copy
can be read" for wrong answers, though both are documented errors, and it drained workers that had not yet joined.

## Repeating a seed
Two fresh JVMs agreed at once, and a JVM that had run other seeds first did not. A record with an enum in it has a hash that differs
between runs, and a worker asked its peers in the order of such a `HashMap`. The loader now makes linked maps and sets.

Then one seed in 2,600 was woken by a thread of the JVM's own, which resumes virtual threads that have waited for a monitor. We
took it for a meeting with the collector's threads, and did not prove that. A step now waits such a monitor out, and a run in which
two simulated threads meet at one fails with the stack.

That left about one seed in 20 whose log was the same line for line, and whose trace changed with the JVM's identity hashes. The
loader cannot order a `ConcurrentHashMap`, so we read every use of one. Two were walked in the order of such hashes: a renewal of
leases listed its attempts so, and a worker fetched the rest of a broadcast so. Both now have an order of their own. The first
fits the symptom; they were not tried apart. Seeds 0 to 399 then had the same 400 traces in four JVMs, and in two others that had
run other seeds before each and counted their identity hashes up (`-XX:hashCode=3`).

## Can it fail?
The bugs are `scripts/planted/simulation-*.patch`. For this table each was compiled in front of the build, and run from seed 0.

| Planted bug | Seeds that failed, at first | As it is now |
|---|---|---|
| A copy is confirmed before it is synced | 4 of 4 | 4 of 4 |
| The files of a live attempt are garbage | 10 of 30 | 16 of 30 |
| A key that is sent again makes a second job | 2 of 6 | 1 of 6 |
| A catalog member trusts its disk | 1 of 60 | 3 of 100 |
| REPLACE ignores a change to the table that it read | **0 of 60** | 7 of 100 |
| Begin verifies no layout | **0 of 60** | 9 of 100 |
| Commit has no fence | not tried | 3 of 100 |
| A takeover does not fence, though the new owner's Begin does | **0 of 60**, then **0 of 250** | 26 of 100 |

The member that trusts its disk was caught only by the luck of a seed. It is now `catalog-member-trusts-disk`, and [a fault that is aimed at it](catalog-faults.md)
catches it on real members.

We had guessed that enough faults would make races. They did not: a job took 30 ms and its client then paused for up to seconds,
so jobs seldom met. Now two runs in three have slow links, and each has a narrow mix of statements. An unverified Begin still gave
no wrong answer in 100 seeds, and is caught only because the invariant checker now compares the versions itself. The last bug
needs a commit to arrive between a takeover and the Begin that follows it, and chance never hit so narrow a gap. So one fault now
aims at it (`DelayedCommitInjector`): it holds a commit back, kills its coordinator, and delivers the commit within 100 ms of the
takeover. The other rows were counted before that fault was added.

## The recorded runs
`scripts/simulate 0 10000 6`, on a 32-core machine with a load average of 60 to 125. The times include the build.

| Commit | | Passed | Jobs published | Running jobs taken over | Commits fenced | Time | Digest of the traces |
|---|---|---|---|---|---|---|---|
| 735f20e | Fast links only | 9,999 | 119,692 | 10,341 | 544 | 16 min 38 s | 3031751120 |
| 3bdec8d | As described above | **10,000** | 123,721 | 11,817 | 912 | 10 min 50 s | 415571257 |
| 0c83213 | With origins, the aimed fault, stricter checks and the new transport; eight threads | **10,000** | 123,683 | 24,404 | 7,036 | under 17 min | 4060790876 |

The invariant checker's test of layout versions came after the first two. `SimulationTest` runs the first 30 seeds, each twice.
