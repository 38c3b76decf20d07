# A COPY's input and a DELETE get no room from history

**Found by.** A model that fixed [the eviction for jobs](history-gives-no-room-to-job.md), from the code.

**How it showed.** On disks of 96 MB with 70 MB of a dropped table, a COPY FROM STDIN of 48 MB failed with 53000, and succeeded after a PURGE. On disks that another program had just filled, a DELETE of one row failed with 53100.

**Cause.** Only the stage that writes a table's data files is measured.

**Why it was left.** Nothing was built. History may go only if the job then fits. A COPY fails while it stages its input, before the files that it will write beside that can be measured,
and an UPDATE writes its deletion vectors before its rows. Evicting for the step that failed would bring back [the loss for nothing](history-evicted-for-update-that-fails.md).
A failure loses nothing, and the trimmer keeps a fifth of each disk free, or frees it after five minutes.

Background jobs get no room on purpose: no user waits for one, and a better layout is not worth a version that cannot be recomputed.

**Later.** [History no longer gives way for any single job](../fair-eviction.md#eviction-for-a-job-lost), and the manual no longer promises that.

**Test.** `scripts/bugs/history-evicted-for-job.py`.
