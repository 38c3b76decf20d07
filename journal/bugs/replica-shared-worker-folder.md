# Two workers on one folder deleted every copy of a file

**Scripts.** `replica-shared-worker-folder`

**Found by.** The review before the fixes began.

**How it showed.** A second worker was started on each running worker's folder. Within seconds, files of a confirmed table were on no machine.

**Cause.** A worker did not lock its folder. Both reported the same files, one of the two replicas was found surplus, and deleting it deleted both.

**Fix.** `WorkerNode` takes a `FolderLock` on `worker.lock` before it reads or deletes anything, and does not start without it.

**Test.** `ReplicaMaintenanceTest.aSecondWorkerOnARunningWorkersFolderDoesNotStart`.

**Cost.** A worker's folder has one more file, and its file system must support locks.
