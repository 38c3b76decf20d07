# A few statements that computed for long froze a coordinator for everybody

**Scripts.** `limits-coordinator-frozen`

**Found by.** The review before the fixes began.

**How it showed.** With more such statements than cores, there was no login, no answer, no cancel and no /health. A PREPARE also ignored
statement_timeout.

**Cause.** Sessions ran on virtual threads, which are never preempted, and so kept the gateway's and the cluster's own threads from running. PREPARE,
Describe and CREATE VIEW were bound outside any cancellation.

**Fix.** A session runs on a platform thread once it has logged in, and so does a job of the HTTP API. Yielding at each check for a cancellation was
rejected, because not every loop has one. Binding outside a job now ends with a cancel, a timeout or its client's leaving.

**Test.** `HttpJobApiTest.statementsOfBothProtocolsRunOnThreadsThatCanBePreempted` and `HostileClientTest.aTimeoutEndsBindingOutsideAJob`. The script
stays in `scripts/bugs`, because only it uses up a real process's cores.

**Cost.** An operating system thread for each open session, up to 4,000 with those whose clients have left. If the machine allows no more, the login
gets 57P03.
