# `stowage run` reported an unknown outcome as a failure

**Scripts.** None.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** Read from the code: when its retries ran out, a job that may have been published was printed as `failed`.

**Cause.** Every error that reached `JobGraphRunner` counted as a failure, also one of the last connection attempt after an unanswered sending.

**Fix.** An unanswered sending stays `unknown` until the cluster has answered the job itself. `stowage sql` says so in its error too.

**Test.** `CommandOutcomesTest.aJobWhoseAnswerNeverComesIsUnknownAndHoldsBackWhatWouldChangeItsInput`.
