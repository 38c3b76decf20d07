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
- *Reports that name their reader.* At version 4 none is named, and the command is applied as before. So that rare race remains until an upgrade is finalized.
- *Lost races.* The count restarts only while an older writer of the table has not ended, and those are finitely many. A job can wait for as long as such a writer runs, and can be cancelled.
- *The limit on requests.* Relays are left out of `shuffled_bytes`, which `RelayedExchangeTest` checks, so the bound holds. Relays are chosen after planning, and change no plan. The night was not run on 600 workers.
- *Extra threads* on very small workers, and with hung disks. A hung one is made up for among the ordinary slots.
- *The watchdog*, and `EncodedStageCache`. Open results that are refused for memory were not attacked anew.

**Changed tests.** `ExchangeRelayPlanTest` and `RepairAroundFaultsTest` are as strict as before: the former's older cases keep their limit of 131,072, and the latter's workers answer as they did for one file.
`TaskSlotPoolTest.anAttemptThatHasWaitedLongRunsBesideOneThatHoldsEverySlot` was seen to fail without its fix.
