# History is evicted in vain beside another session's cursor

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** Dropped tables were evicted for a job that then failed with 53100, since an open cursor's files took the room.

**Cause.** A worker's spare bytes count all temporary files as free, and only those of the job's own attempt are subtracted.

**Fix.** [History no longer gives way for a single job](../fair-eviction.md#eviction-for-a-job-lost), and the manual no longer promises that.

**Test.** `scripts/bugs/history-evicted-for-job.py`.
