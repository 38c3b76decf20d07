# History is evicted in vain beside another session's cursor (open)

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** Dropped tables were evicted for a job that then failed with 53100, since an open cursor's files took the room.

**Cause.** A worker's spare bytes count all temporary files as free, and only those of the job's own attempt are subtracted.

**Fix.** **None.** Subtracting the worker's figure from the time of measuring [evicted too much](history-evicted-for-anothers-temporary-files.md), and was replaced. The figure at the time of the eviction is needed, which workers do not report. That was not tried.

**Test.** The script of this name, an expected failure.
