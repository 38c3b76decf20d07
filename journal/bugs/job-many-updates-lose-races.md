# UPDATEs failed with 40001 only because many were sent at once

**Scripts.** `job-many-updates-lose-races`

**Found by.** [The audit of the weaker promises](../weaker-promises.md).

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried W1's limit of 64 lost races. Of 150 UPDATEs of different rows of one table, 5 failed, with no fault.

**Cause.** [Seniority](../job-retry.md#starvation) lets the oldest job win, so the n-th may lose n races. Each counts towards the limit, although the job is bound to get its turn.

**Fix.** After 32 lost races a job asks the catalog whether an older one that writes its table is still queued or running. If so, it counts from zero again. Older jobs are finitely many, so it still ends.

**Test.** `ConcurrentWritesTest.lostRacesCountOnlyOnceTheOlderWritersHaveEnded`. The script held, and was removed.

**Cost.** A job that keeps losing to the COMMITs of [older transactions](job-transactions-starve-update.md) goes on trying for as long as an older writer of its table runs.
