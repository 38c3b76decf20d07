# One file whose read hung stopped drains, scrubbing and its whole worker

**Scripts.** None. It is where `job-hung-disk-hangs-job` meets `replica-unopenable-file-counts-as-copy`.

**Found by.** [A second review of the fixes to storage](storage-second-review.md).

**How it showed.** A named pipe stood in for one replica, on a worker of one core. The drain of another worker moved nothing in 110 seconds, and the worker with the pipe answered no call any more,
although its heartbeats went on.

**Cause.** Repair reads a file on a virtual thread, which keeps its carrier while it is blocked, and a worker has one carrier for each core. Verification has a single thread, and since surplus replicas
are given up only after it, every move of a file waits for that thread.

**Fix.** `HungReadGuard` runs both on platform threads, and leaves one behind if a single read takes ten seconds. The replica then counts as damaged, and is replaced once another holder has read its own.
A worker that has left 256 threads behind refuses such reads with an error.

**Test.** `ReplicationTest.aReplicaWhoseReadHangsIsDamagedAndHoldsUpNoOther`.

**Cost.** A disk that stalls and recovers [keeps its replicas](replica-stalled-disks-drop-good-copies.md). A copy that repair or another worker asks for takes a platform thread while it lasts.
