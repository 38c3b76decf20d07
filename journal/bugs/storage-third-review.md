# What an independent review of the later fixes tried and found

It covers 87533ad3 and 484ef281 to eb15f1f8. It was short, and most of it was reading. It changed no code.

**Found.** Two holders that failed together, and could read again a moment later, were each given up for the other. In a unit test with two more copies that were damaged for good,
a damaged copy was left as the only one, both by the scrubber and by the removal of surplus. 859bedf1 fixed the same cause meanwhile, by reading the failed replica again.
The review's test passes with that fix. It was not added, since `noReplicaIsGivenUpAfterAllDisksHaveStalledTogether` shows the cause, although for the scrubber only.

**Tried.**
- `ExchangeRelayPlanTest.thousandsOfTasksDoNotEachAskAllTheOthers` fails without its fix.
- A million rows in 800 partitions on three workers were repartitioned, joined and updated, with the right answers. It was not established that these exchanges had relays.
- All five nodes of that cluster were stopped for ten seconds. Afterwards none had more than one carrier more than before, and a query was answered rightly.

**Only read.**
- *The unreadable log*, against the source of Ratis 3.3.0. No way to lose an entry was found. The log is purged only up to an applied entry, and only once a synced snapshot has it. Ratis drops only closed segments that end
  at or before that entry, so entries that are acknowledged but not committed stay. It also takes over the snapshot's index, so a log that is left empty can be appended to. The snapshot is taken under the lock that
  applies commands, and not while another is being installed. The log is read by the thread that makes an unfit leader step down, so a disk that hangs just then would delay that.
- *The watchdog* cannot tell overload from deadlock. A node whose virtual threads queue for long gets up to 256 carriers, and keeps them while they are busy. It starts at most 4,096 empty threads in three seconds. Overload was not tried.
- *Relays.* The new rule has no bound on bytes, and `RELAY_BYTES` does not make groups smaller than the square root of the number of workers. So a large exchange on three workers passes through nine tasks, and on one worker through one.
  On 600 workers the rule applied from about 8,900 tasks on each side, and all rows of the exchange are then kept twice. It also counts a broadcast, which a worker's tasks share. The limit [now follows the workers' memory](job-many-exchanges-fill-heap.md),
  and [2 GB have passed through relays](storage-hunt.md) on workers of 600 MB.
- *The last replica.* A job's report follows the same rule as the scrubber's. The catalog relied on whoever served when a report arrived, and not on the holder that was read.
  That was reproduced later, and [is fixed](replica-dropped-for-dropped-copy.md).
- *Writes of replicas, hung tasks, and the wait for a stopped catalog.* Nothing was found. The limit of 64 covers syncs too, so a disk that is merely very slow can refuse a chunk after a minute.

**Changed tests.** All were read, and none is weaker. `raft-worker-exits-at-stopped-catalog` keeps its check and has two more. The shared methods of `RepairAroundFaultsTest` and `ReplicationTest` were only taken out of existing code,
`LimitedSpaceFileSystem` fails the same writes, and `TaskPlacementTest` only shares a method.

**The promise check's importer** is judged as strictly. It passes over EIO only from writing its own input, before anything is sent or recorded, and every import that is sent is judged as before.
It does not ask whether a power cut is under way, so an EIO at another time would skip a batch unnoticed.
