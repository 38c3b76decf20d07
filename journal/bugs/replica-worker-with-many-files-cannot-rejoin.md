# A worker with over 1.3 million files could never join again

**Scripts.** `replica-worker-with-many-files-cannot-rejoin`

**Found by.** The review before the fixes began.

**How it showed.** It stayed `joining`, and its log said that a `ReportInventory` was more than the catalog takes at once.

**Cause.** The whole inventory was one entry of the log.

**Fix.** The worker sorts its files, and reports 250,000 at a time. Each page speaks for a range of ids, so the catalog keeps nothing between pages,
and a repeat is harmless. The last page admits the worker. A verdict on garbage names at most 100,000 revoked replicas.

**Test.** `WorkerMembershipStateMachineTest.reportsALargeInventoryInPagesAndRepeatsOnlyThePageThatFailed`, and
`ReplicaTrackerTest.eachPageOfAnInventorySpeaksForItsRangeAndTheLastAdmitsTheWorker`.

**Cost.** For an inventory of several pages, the catalog looks through all live files for those that the worker has lost; for one page, comparing
counts usually spares that. Cluster version 5 adds the range to `ReportInventory`, the call `report inventory page`, and the cluster's version to a
heartbeat's reply. A worker that is too large for version 4 joins once the upgrade has been finalized.
