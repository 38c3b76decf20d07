# One user's long tasks kept every other user's jobs from running

**Scripts.** `job-long-tasks-starve-other-users`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried an open problem: a job had once occupied every core for 30 s. Beside a query with an endless task on each core, another user's count of 6,000 rows got no core until its timeout.

**Cause.** Shares are kept by admission, and by the order in which tasks start. A running task keeps its core until it ends.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
