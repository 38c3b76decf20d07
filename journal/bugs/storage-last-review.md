# What an independent review of the last fixes tried and found

**Found and fixed.**
- [A garbled message between workers gave wrong answers](job-garbled-reply-loses-rows.md), ten among 1,423 joins. New workers with checksums then ran a join and copied files beside workers and a coordinator of 9b87dbd5.
- [Many joins that were each under the limit on requests filled every heap](job-many-jobs-requests-fill-heap.md).
- [An unreadable file kept others' surplus copies](replica-unreadable-file-keeps-surplus.md).
- [COMPACT failed or hung with one worker](job-compaction-insists-on-one-worker.md).
- [One user's endless jobs starved the others](job-long-tasks-starve-other-users.md). The script with one user and twelve jobs then held. It stays open for many users, for which rank 3 is fair.

**Attacked, and nothing else found.** Four sessions sent 4,568 statements to six workers: INSERT, UPDATE, DELETE, MERGE, transactions, COMPACT and second layouts, on four layouts, with each table compared with a model after each change.
Meanwhile one worker at a time had its writes refused for lack of space, its reads or syncs fail, its reads, writes or syncs hang, or its links cut, and two workers were drained and killed.
No answer was wrong, only that COMPACT failed, and all files got three copies again. Eighteen of the original scripts about links, disks, heaps, drains and repair still hold.

**Only read.**
- *Reports that name their reader.* At version 4 none is named, and the command is applied as before. That lost data in a later experiment, and [is fixed](replica-dropped-for-dropped-copy-before-upgrade.md).
- *Lost races.* The count restarts only while an older writer of the table has not ended, and those are finitely many. A job can wait for as long as such a writer runs, and can be cancelled.
- *The limit on requests.* Relays are left out of `shuffled_bytes`, which `RelayedExchangeTest` checks, so the bound holds. Relays are chosen after planning, and change no plan. The night was not run on 600 workers.
- *Extra threads* on very small workers, and with hung disks. A hung one is made up for among the ordinary slots.
- *The watchdog*, and `EncodedStageCache`. Open results that are refused for memory were not attacked anew.

**Changed tests.** `ExchangeRelayPlanTest` and `RepairAroundFaultsTest` are as strict as before: the former's older cases keep their limit of 131,072, and the latter's workers answer as they did for one file.
`TaskSlotPoolTest.anAttemptThatHasWaitedLongRunsBesideOneThatHoldsEverySlot` was seen to fail without its fix.

## A second review, of the fixes above and of two in access

**Found and fixed.**
- [A changed bit in a reply's header gave a query another job's rows](job-garbled-call-number-swaps-replies.md). With the fix, 1,210 answers were right among 333 changed replies, four failed with 58030, and none waited.
- [One user still starved the others once the capacity had shrunk](job-shrunk-capacity-has-no-spare-places.md). That was shown on the queue alone.

**Found, and added to an open script.** One user's endless job that claims all memory keeps every other large job waiting: [`job-long-tasks-starve-other-users`](job-long-tasks-starve-other-users.md). No fix was tried.

**Attacked on real clusters, and held.**
- *Checksums.* 891 INSERTs, UPDATEs, DELETEs and COMPACTs on three layouts, each compared with a model, while 373 replies were damaged beyond use and 2,100 in a checksum's own field. No write failed or was done twice.
  Four reads failed with 58030. A value of 5 MB and a result of 300,000 rows arrived whole; nothing near the limit of a message was sent.
  With both fixes, a load and a join ran with a new worker under a coordinator of 9b87dbd5, and with its workers under a new coordinator.
- *COMPACT* of three tables with deleted rows, two of them sorted, while each of four workers in turn had a full disk. Rows, order and joins were right. It was not checked that a merge had to move.
- *Spare places.* One user's twelve endless jobs let another's small one end within half a minute.
- *Taken names.* Seven ways to drop or rename a superuser's table or its schema, in and out of transactions. His rows never reached her.
- *Folders.* Eight names like those of markers. No job hung. A folder called `_INCOMPLETE` is still accepted, and COPY into the one above it then fails at once with 55006, also with OVERWRITE.

**Only read.** The budget of requests is given back by the block that takes it, on every failure or cancellation, and a takeover uses the new coordinator's own. The order in which surplus is verified only delays removals.
Messages are plain arrays, so no buffer can leak. Spare places leave the bound of the queue as it was. The memory of spare threads, and users' limits beside them, were not attacked.

**Changed scripts.**
- `job-garbled-reply-loses-rows` is as strict: it matches the same three bytes, changes the same two, and still fails unless a packet was changed.
- `job-long-tasks-starve-other-users` asks no less of the system, but as an open script it no longer guards the case of one user. That is kept in two halves, in `AdmissionQueueTest` and `TaskSlotPoolTest`,
  and nothing checks that a worker is told the user's name. So `job-one-user-starves-others` is new. It is the former script, but waits 300 s and not 40: without the fix the wait is endless, and with it up to 35 s are by design.
