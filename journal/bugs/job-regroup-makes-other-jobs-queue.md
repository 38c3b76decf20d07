# Writers that waited for a background REGROUP kept other jobs queued

**Scripts.** `job-regroup-makes-other-jobs-queue`

**Found by.** A model that tested jobs and placement.

**How it showed.** Beside 24 held writers, a query of another table was queued for 10 s.

**Cause.** A job whose Begin or Commit was deferred kept its place and its claim on memory.

**Fix.** It gives up both while it waits for a job of the system, and queues again for another attempt. It keeps its place if the queue is full, or if it has begun in a pool that limits its jobs, since it counts as running there.

**Test.** `BackgroundRewriteTest.transactionsThatMakeItStartAgainComeToWaitWithoutAPlace` and `aCommitWaitsForTheLastRound`; `AdmissionQueueTest.aJobThatStandsAsideLeavesItsPlaceToOthersUntilItAsksAgain`.

**Cost.** A job whose Begin is deferred is planned again twice a second.
