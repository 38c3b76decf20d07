# Of two sendings that failed at the same moment, one was told that the other "is still running"

**Scripts.** `outcome-twin-failure-told-unknown`

**Found by.** [The promise check](../promise-check.md), with seed 352.

**How it showed.** In the promise check with seed 352, and without any fault: 40003 in place of the key's error.

**Cause.** A failure was recorded under its key by two commands, Submit and Abort, and the other sending came between them.

**Fix.** One command, `RecordFailure`, does both. So a coordinator that dies between the two no longer leaves a job for another to take over, either.

**Test.** `KeyOutcomesTest.theFailureOfATransactionIsNeverSeenHalfRecorded`.

**Cost.** The command is new in cluster version 5.
