# History gave no room to a short job, and all of it to a long one that could not fit

**Scripts.** `history-gives-no-room-to-job`

**Found by.** A model that tried to reproduce the second half, which had been read from the code.

**How it showed.** On disks of 96 MB, a job of 54 MB failed with 53100 beside 65 MB of dropped tables, and nothing was evicted. The second half takes a write of over five minutes, and was not run on a real cluster.

**Cause.** `JobRetryLoop` took a full disk for absent workers, so its branch for eviction was never reached. `HistoryTrimmer` took a running job's files for lost space after five minutes, or at once if it had no earlier reading. Nothing knew an output's size.

**Fix.** The failed attempt measures its output, and history goes only if that then fits. The trimmer keeps its readings for as long as a job runs, and distrusts a first one beside a job. See [fair-eviction.md](../fair-eviction.md).

**Cost.** While any history is evictable, a job that finds no room runs its last stage once more and waits 10 seconds, up to three times. A job that stays open delays the eviction for another program's files.

**Later.** [That eviction was deleted](../fair-eviction.md#eviction-for-a-job-lost).

**Test.** `HistoryEvictionTest`, and `scripts/bugs/history-evicted-for-job.py`.
