# What an independent review of these fixes tried and found

**Found and fixed.**
- [Bringing back the right disks after a rollback destroyed their logs](raft-right-disk-overwritten-after-rollback.md).
- [A candidate that could not write its term never stood again](raft-candidate-never-stands-again.md).
- [One wrong clock could make a later restore look like a rollback](raft-wrong-clock-stops-restored-catalog.md).
- The catalog's tests take ports from 10,000 to 14,999, which no other module uses. But they kept them apart only within one JVM, and probed a port
  before checking that. A port is now claimed first, in a way that other processes see.

**False alarms.** One cluster of three members, under a stream of INSERTs, went through a rolling upgrade from 9b87dbd5, a member's return to that
release, finalizing, a member on its disk of version 4, a power cut with an empty member and two old coordinator folders, an old worker folder, two
restores of one backup, `catalog resume` and another power cut. The catalog never stopped itself, and every confirmed row was there, but for those
that the restores forget. With numbers of 16 digits, DML, compaction, transactions and the system tables worked. They are below 2^53, object ids are
hashes of names, and a search found no narrowing cast.

**Changed tests.**
- `raft-rollback-deletes-confirmed-files`: the original is wrong, and still reports its bug on a busy machine. It lists twenty files and then spends
  over three seconds on a status, while compaction replaces them. In three runs that looked, the compaction was done before the power cut, and in two
  the twenty files had gone before it. Nothing was deleted after the cut. With the right disks back, all 21 rows were there in both of those runs. The
  replacement protects every new file that exists at the cut, is as strict, and shows the bug at 9b87dbd5.
- `aMemberWhoseVoteCannotBeReadKeepsItsLog` has the same fault and check of the data, and asks for more: the log must survive. Setting a log aside is
  tested with damaged entries and snapshots.
- `catalog-member-trusts-disk` plants the same bug as before, and real members show lost writes. After the first fix above, one run failed with
  another message, probably because the member with the writes stopped. `OLD_DISK` now also checks the writes before that member returns.

**Only read.** The recovery of segments and snapshots, the gate, and the stepping down of a leader, which [a later hunt](catalog-hunt.md) attacked. These limits remain, and none was reproduced:
- A file that somebody puts on a worker under a skipped attempt's number stops the catalog, since it is exactly what a rollback leaves behind.
- If every coordinator's folder is old or empty too, a rollback is noticed only if the forgotten writes left files.
