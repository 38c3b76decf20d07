# An erasure did not name a drained worker that still had the rows

**Found by** a model that tested the operator's tools.

**How it showed.** A worker was drained beside an open cursor, and stopped. COMPACT neither erased the rows on its disk nor named it.

**Cause.** Every worker that was marked as leaving was taken for empty. But a drain returned before the worker had deleted the replicas that it had given up, and a worker could go down half way.

**Fix.** The drain waits up to 20 seconds for those deletions, and then records that the worker is emptied. Otherwise it says that the disks may still have rows. An erasure names every absent worker without that record.
Draining a worker that is down gives it too, which is how the manual has an operator say that its disks are wiped.

**Test.** `HousekeepingFaultsTest` and `WorkerDrainTest`

**Cost.** A drain takes a few seconds longer. Workers that earlier releases drained are named until they are drained again. The record does not cover dead files that the worker has yet to collect, such as those kept for an upgrade.
