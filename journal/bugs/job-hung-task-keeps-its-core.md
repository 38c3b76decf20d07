# A task whose disk hung kept its core after its job had ended

**Scripts.** None. It is what was left of `job-hung-disk-hangs-job`.

**Found by.** [A second review of the fixes to storage](storage-second-review.md), by reading.

**How it showed.** A task on a worker of one core hung at a named pipe, and its attempt was ended. The worker ran no task after that.

**Cause.** A thread that is blocked in the kernel cannot be stopped, and the worker has one for each core.

**Fix.** `TaskSlotPool` starts another thread for each task or COPY chunk that nobody waits for any more, and that has used no processor time between two sweeps. Beyond 256 of those, the worker reports its stages as stalled.

**Test.** `ReplicationTest.aTaskWhoseReadHangsGivesUpItsCoreOnceItsAttemptHasEnded`.

**Cost.** The hung task keeps its memory until its read returns.
