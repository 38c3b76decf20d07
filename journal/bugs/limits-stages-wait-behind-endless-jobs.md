# Each stage of a job waited 20 s behind endless jobs

**Scripts.** `limits-stages-wait-behind-endless-jobs`

**Found by.** A model that tested plans and limits.

**How it showed.** Beside five other users' endless jobs, a stage of a tenth of a second stood still for over 17 s.

**Cause.** An endless task took the place that a job left between two stages, and only an eviction freed one again.

**Fix.** A job that has ended a stage may start the next in a place for short jobs, and gets its share there for 4 s of each core. A first stage gets 1 s, unless those places are full.
One second passed the simulated tests, but not the script on a busy machine, where a stage took longer.
Two attempts failed the existing tests. Further places broke the limit on started tasks and the shares of pools. A second for every first stage let evictions waste 12% of the time under overload.

**Test.** `CoreAllocatorTest.aJobOfShortStagesGetsItsShareBesideEndlessJobs`.
