# History was evicted for a write that failed anyway

**Found by.** A model that tested the fixes of history and backups. One that tested the operator's tools found the same with an INSERT that shuffles (`history-evicted-for-shuffling-write-that-fails`).

**How it showed.** On full disks an UPDATE had a dropped table evicted, and then failed with 53100.

**Cause.** Only the output's files were measured. The job also keeps its changed or shuffled rows in temporary files until it has written them, and a worker reports those as spare room.
Besides, the files that the failed attempt has finished stay until the next one has begun, and that one started to write at once.

**Fix.** A measuring task also reports the most that its attempt's temporary files took on its worker, which is subtracted from the room. After an eviction the next attempt waits, once it has begun, until all its files fit.

**Cost.** The temporary files on a worker that only receives copies are not counted.

**Later.** [That eviction was deleted](../fair-eviction.md#eviction-for-a-job-lost).

**Test.** `scripts/bugs/history-evicted-for-job.py`.
