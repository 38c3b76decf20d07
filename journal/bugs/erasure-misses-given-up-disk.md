# An erasure did not name a disk that a worker had given up

**Found by** a model that tested the operator's tools.

**How it showed.** One of a worker's two disks was unmounted. COMPACT neither erased the rows on it nor named the worker.

**Cause.** Such a worker registers again with the files that it has left, and the catalog knew nothing of the disk.

**Fix.** A registration says how many disks the worker has given up, and an erasure names such a worker with the kind `failed disk`.

**Test.** `HousekeepingFaultsTest`

**Cost.** A worker that is restarted without the disk is no longer named.
