# A mend waited for a job that had read the uncorrected source

**Found by.** A model that tested the operator's tools.

**How it showed.** A night was interrupted, its source corrected, and the command given again while the job still ran. All tables had the old rows, and the exit code was 0.

**Cause.** Only the receipts of jobs that were done when the run was planned were looked at.

**Fix.** When such a job ends, its receipt is compared with its inputs and files. If they differ, it is stale, the jobs after it wait, and the next run mends it.

**Test.** `NightWatchesTest.aJobThatAnEarlierRunHasLeftRunningMayHaveMissedACorrection`

**Cost.** It takes one more command. Waiting for the job before planning would not, but would hold up all the night's other jobs.
