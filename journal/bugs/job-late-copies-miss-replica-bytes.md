# `replica_bytes` misses a computed copy that is sent after all (K60, open)

**Scripts.** `job-late-copies-miss-replica-bytes`

**Found by.** The model that [built computed copies](../computed-copies.md), by reading.

**How it showed.** One worker's copies of a job's input were damaged, so it could compute none of its copies of the output. In one run of four the job reported 5.0 MB, while 10.0 MB were not computed.

**Cause.** A task reports its figures once it has two copies. A third that is still being computed counts as nothing.

**Fix.** None. Counting it in full would overstate every job whose copies are computed. Waiting for it would break P18, and correcting the record later P27.

`retry_bytes` had a like gap, which is fixed: a task that was lost twice counted once. A lost run reports nothing, so it counts as having fetched what the run that ended did.

**Test.** The script, as an expected failure, and `TaskRecoveryTest.everyRunThatIsLostWithItsWorkerCountsAsRepeatedWork`.
