# A hung write of a replica stopped its worker, and drains that needed it

**Scripts.** `replica-hung-write-stalls-drain`

**Found by.** [A second review of the fixes to storage](storage-second-review.md), by reading.

**How it showed.** The writes of a worker with one core hung. The drain of another worker did not end.

**Cause.** A chunk was written on the call's virtual thread, which kept the only carrier. The worker then verified none of the files that it was to keep, so no surplus replica was given up.

**Fix.** `ReplicaReceiver` writes on platform threads, at most 64 at a time. A chunk that has waited a minute for one is refused. For any other disk operation that blocks a carrier there is
[the watchdog](job-node-freezes-without-carriers.md).

**Test.** The script, and `ReplicationTest.aReplicaIsNotWrittenByAVirtualThread`.

**Cost.** Each chunk changes threads twice.
