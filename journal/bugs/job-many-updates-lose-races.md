# UPDATEs failed with 40001 only because many were sent at once

**Scripts.** `job-many-updates-lose-races`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried W1's limit of 64 lost races. Of 150 UPDATEs of different rows of one table, 5 failed, with no fault.

**Cause.** [Seniority](../job-retry.md#starvation) lets the oldest job win, so the n-th may lose n races. Each counts towards the limit, although the job is bound to get its turn.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
