# Publishing, and keeping the catalog small

**In short.** One log entry switches a table and ends its job, and every command can safely be sent twice.

## The problem
A job is done when one log entry switches its table and marks it done. That entry may be sent twice, or arrive late, after its
sender has timed out or been replaced. It must cost a trivial job well under 50 ms. And 30,000 tables of 600 files, 18 million
files, must fit a 4 GB heap and load in under a minute.

Figures are from `CatalogBenchmark`, one run each, on a shared 32-core machine with a load average of about 16. The members and
the client were in one process, with real sockets and synced logs on one disk.

## Commands
These were reasoned, not compared by measurement.

- **No cache of replies.** Ratis's lasts a minute and only for one client. Each command instead carries what makes a repeat
  recognisable: a token for Submit and for registrations, a rising turn for Begin, the attempt for Commit. `ReplayCheckingCatalog` sends
  every request of every state test twice, through the codec, and to a replica loaded from a snapshot, and compares the bytes.
- **One counter** numbers attempts, table versions and incarnations. So a commit usually need not say which incarnation of a
  worker confirmed each file: if the worker's incarnation is older than the attempt and still serves, no other incarnation can
  have confirmed it.
- **Registering takes two commands.** With the inventory inside the registration, a late duplicate would start a new incarnation
  with an old list of files. Now the inventory names the incarnation that it was taken for.
- **Replacing a table that the job read conflicts with any change to it.** Otherwise `CREATE OR REPLACE t AS SELECT ... FROM t`
  would drop an INSERT that was confirmed meanwhile.
- **Dead files and surplus copies are different problems.** A dead file stays dead. A surplus copy may be wanted back while the
  order to delete it is under way, and running jobs may still be sent to it. `ReplicaTracker` says how that is ordered.
- **Commands are Smile, with the model's values as protobuf inside.** Some fifty records would each have needed a message and two
  mappings. The price is that their Java names are part of the format on disk. That proved too high: see [schemas.md](schemas.md).

| Three members | 1 client, p50 / p99 ms | 16 clients, a second | 16 clients, p50 / p99 ms |
|---|---|---|---|
| Job of one file: Submit with Begin, then Commit | 8.1 / 13.8 | 1,723 | 8.5 / 20 |
| The same, in the first four seconds of the JVM | 12.4 / 28.6 | | |
| Job of 600 files | 18.2 / 28.0 | 213 | 72 / 152 |
| Reading a table for planning | 1.2 / 2.3 | 6,821 | 2.1 / 7.6 |

## The call to the holders
A holder may have [died since it synced](bugs/replica-commit-counts-dead-holder.md), so holders are called before a commit. The commit then waited for the slowest worker that some file needed.
On [200 machines](where-the-time-goes.md) the commit with that call was 13% of a small or medium job. That figure is a remainder, which also has Begin, the log and the gaps between stages, so it is an upper bound.

| Option | Verdict |
|---|---|
| No call; trust the heartbeats | It saves a call to each holder, but a killed process would count for over a second |
| Call while the last tasks still run | The slowest worker is then called last, as before |
| Knock at the port, which the kernel answers however busy the process is | A restarted process with an empty disk accepts too, and a busy worker pays for each connection |
| **Call, and after 25 ms let a heartbeat that is not overdue stand in for the answer** | Built in bde1fcf73, and taken out again |
| **Call, and replace a holder that does not answer** | Chosen |

With the stand-in, a machine that had vanished without a trace counted for up to 1.25 s. We argued that this is the same loss as one just after the commit. But a client could see the difference:
[a COMMIT that was sent after the loss succeeded](bugs/store-commit-counts-vanished-holder.md). Now only an answer counts, so a commit again waits for the second-quickest holder of each file.

A process that has ended fails its call within a round trip. A job gives up a holder that is silent, or that has kept it waiting for 0.3 s and for as long as copying its files would take, and copies those again.
A transaction looks every 0.3 s whether its files have gained other holders.

## Ratis's linearizable reads are not
We first set `read.option=LINEARIZABLE`, as planned. A test then stopped both followers and expected a read to fail. It was
answered. Ratis 3.3.0 remembers the last commit index that a majority confirmed, and asks nobody again until that index moves. So
a leader that is cut off answers from its own state until it notices. A stale answer about which files are dead is harmless, but a
stale read of a table would hide a job that had been reported done. `RaftReplica.currentState` now asks a majority for their terms
before every read.

## Memory
The files of one attempt are six arrays of numbers and one of shared holder lists. An interval is two positions in a shared
scheme. We did not measure keeping `DataFile` records as they come; by arithmetic they take over 300 bytes each, more than 5 GB in
all.

| 30,000 tables of 600 files, one field each, 600 workers | All on the placement's slices | Each with its own 599 range bounds |
|---|---|---|
| Heap | 748 MB, 44 bytes a file | 1,917 MB |
| Snapshot | 424 MB | 595 MB |
| Taking the image, while commands wait | 29 ms | 27 ms |
| Writing it, while commands go on | 2.7 s | 8.9 s |
| Restart of one member to its first answer, 4 GB heap | 3.7 s | 11.2 s |
| Restart of three members | 5.1 s | |
| Finding repairs after the topology changed, without the lock | 4.4 s | 5.7 s |
| Finding them again | 49 ms | 45 ms |
| A worker joins on an empty disk, while commands wait | 0.68 s | 0.60 s |

The restarts read a snapshot from the page cache, in a warm JVM, and had no log to replay. The log can be a quarter of the
snapshot's size.

Ratis takes snapshots on the thread that applies commands, which would have stopped the catalog for those 3 to 9 seconds. So
everything under a table's name is immutable, and the image is a copy of references.

The last row is a pass over every file. Six hundred of those would take minutes, so a worker whose inventory has as many live files
as the catalog counts for it skips the pass. A whole machine of emptied workers still pays it once for each.

## Placement
Levelling load by moving any membership of a copyset to any less loaded worker looked minimal, and was not. Adding a 21st worker
moved 14 memberships where 11 were needed, because workers that had given up too many were then given others. Relieving the
busiest first moves 11.
