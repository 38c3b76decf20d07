# `retry_bytes` counted a task that was lost twice only once (K60)

**Found by.** A model that read the code.

**How it showed.** The figure was too low after a task had lost two workers.

**Cause.** A lost run reports nothing, and only the run that ended was counted.

**Fix.** Each lost run counts as having fetched what the run that ended did.

**Test.** `TaskRecoveryTest.everyRunThatIsLostWithItsWorkerCountsAsRepeatedWork`.
