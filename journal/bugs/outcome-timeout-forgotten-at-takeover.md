# A write that was taken over lost its `statement_timeout`

**Scripts.** `outcome-timeout-forgotten-at-takeover`

**How it showed.** [The promise check's](../promise-check.md) seed 608. An endless CREATE TABLE AS with a timeout of 2 s lost its coordinator after 0.7 s. It was resumed, and was still running 135 s later, with no client left to cancel it.

**Cause.** The timer belongs to the session (`OpenStatements`). `JobRecovery` resumes a job with a new cancellation, and sets no timer.

**Fix.** A job's record keeps its timeout among its settings, and whoever resumes the job sets the timer again. The time starts anew, so that no two clocks are compared. Nobody else has tried to break this yet.

**Test.** The script, which failed before the fix. It stays, since it needs a job that really runs on.

**Cost.** One more entry in the settings of a job that has a timeout. Older coordinators ignore it, and do not write it.
