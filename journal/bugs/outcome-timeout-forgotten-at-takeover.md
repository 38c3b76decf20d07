# A write that was taken over lost its `statement_timeout`

**Scripts.** `outcome-timeout-forgotten-at-takeover`

**Found by.** [The promise check](../promise-check.md), with seed 608.

**How it showed.** [The promise check's](../promise-check.md) seed 608. An endless CREATE TABLE AS with a timeout of 2 s lost its coordinator after 0.7 s. It was resumed, and was still running 135 s later, with no client left to cancel it.

**Cause.** The timer belongs to the session (`OpenStatements`). `JobRecovery` resumes a job with a new cancellation, and sets no timer.

**Fix.** A job's record keeps its timeout among its settings, and whoever resumes the job sets the timer again. The time starts anew, so that no two clocks are compared.

**Checked by another model,** which found nothing. One coordinator was killed under three running CREATE TABLE AS. Those with a timeout of 10 minutes and with none were resumed and published the right count,
and their repeats with a timeout of 30 s succeeded. An endless one with 8 s was `cancelled` with 57014 within 18 s of the kill, and left no table. A write and a transaction that were sent under their keys
with timeouts of 60 s, 5 s and none got no 22023, and ran once. Not tried: a second takeover, a timeout that strikes while a resumed job publishes, and writes to a URL.

**Test.** The script, which failed before the fix. It stays, since it needs a job that really runs on.

**Cost.** One more entry in the settings of a job that has a timeout. Older coordinators ignore it, and do not write it.
