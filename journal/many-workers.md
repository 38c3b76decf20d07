# The first runs on many machines

**In short.** Compilers, calls and speculative tasks limited a hundred small workers, and each of them was reduced.

Four workers share each one-core machine, with the data of the customer's night: scale 2.5 for 100 workers. So whatever the size of
the cluster, a worker has 100 ms of processor time for a job, its check and its drop. Each line is one run of `bench arrivals
--seconds 0` on 25 machines; [docs/scale.md](../docs/scale.md) describes them.

| | Jobs, and at once | Jobs an hour | Tasks started again | Wrongly declared dead |
|---|---|---|---|---|
| As it was, cold | 120, 12 | 3,742 | 818 | 3 workers |
| The same, going on | 280, 12 | 5,692 | 741 | none |
| Workers restarted with the quick compiler only | 280, 24 | 5,210 | 2,731 | over 100 times |
| All the changes below, cold | 160, 20 | 8,471 | 275 | none |
| The same, going on | 400, 20 | 11,901 | 608 | none while watched |

We expected the network or the coordinators to be the limit. Those were nearly idle. Operators had 14% of a worker's time.

- **The optimizing compiler took 43 to 72%**, after 300 jobs. A hundred processes each compile everything, and each sees little work.
  [Trained builds and modest inlining](warm-up.md) left it at about a quarter. It is still the largest single cost.
- **Calls took most of the rest**, above all one for each pair of sender and receiver: see the [transport](transport.md) and [relays](relays.md).
- **Busy workers seemed dead.** Turning the compiler off should have helped, but with more jobs at once the cluster did less. The
  heartbeat ran on a virtual thread, which on one core waits behind all the worker's other virtual threads, and each declaration cost
  recomputed work: 351 MB of exchanges were repeated. It now has threads of its own, which the kernel schedules fairly.
- **Speculative tasks made the overload worse.** Once half of a stage had ended, every late task got a speculative copy. When
  everyone is busy many are late, so now only the last twentieth of a stage's calls, or its last four, can have one.

These landed together with better plans, so their parts of the gain are not known.

## Checking 9,000 answers
Reading outputs back would send about a million rows a second through the coordinators. Instead one SQL text computes a checksum on
both sides: the sum of a squared hash of each row's exact values, and weighted sums for approximate ones. It does not see the order of
rows. The checks are no small load: on 576 workers they averaged 2.7 s, and the jobs 4.3.

## The first connections, with TLS
When 144 cold workers on 36 machines first exchanged rows, the cores were full for a minute, and a table of 6 MB took 75 s and 127 restarted
tasks. A handshake costs a cold JVM 16 ms for both ends, falling to 5, and each process had a sixth of a core. The checks of silent workers made it worse:

- Everyone who had waited a second sent a ping on a second connection, which doubled the handshakes. The first ping now uses the connection that is there.
- Then each of them opened a probing connection every second. After one that succeeds there is now a pause.
- A process that was itself behind with its reading blamed its peers. Checks now wait until its I/O threads have caught up.
- Connections were closed after two idle minutes, so the handshakes would come again. They now stay for half an hour.

With those four the same table took 60 s and 8 restarts, and others still had up to 173 (one run each). The workers that were given up were on the slowest
machines, and we take it that they needed more than a ping's eight seconds. A ping may now take 24. Checking the one shared certificate by
comparing it, instead of validating its chain, would save about a fifth of a handshake, which did not seem worth a trust manager of our own.

## A rack that is cut off
It raised the 99th percentile from 4 to 30 s for three minutes. [The causes](rack-outage.md).
