# A user who left a pool took her waiting jobs along

**Scripts.** `limits-moved-user-takes-jobs-to-other-pool`

**Found by.** A model that tested plans and limits.

**How it showed.** After ALTER USER ... RESET pool, three jobs ran in a pool with `max_jobs = 1`.

**Cause.** Admission and `system.pools` went by the user's present pool.

**Fix.** Both go by the pool in the job's record, also after a takeover. The jobs of a dropped pool count for the default one. A job that waits for its pool no longer holds up its user's jobs in another.

**Test.** `AdmissionQueueTest.jobsKeepTheirPoolWhenTheirUserLeavesIt`, and the script.
