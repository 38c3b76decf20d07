# A wait for memory heeded no timeout

**Scripts.** `limits-wait-for-memory-ignores-timeout`

**Found by.** A model that tested limits and overload.

**How it showed.** A statement that waited for its user's share of the coordinator's memory could not be ended for 30 s.

**Cause.** The wait comes before the statement is read, and so before it has a cancellation.

**Fix.** The session gives each such wait a cancellation of its own, which a cancel and `statement_timeout` trigger.

**Test.** `ClientMemoryTest.aTimeoutEndsTheWait`.
