# A job of one task never ended if its disk hung

**Scripts.** `job-hung-disk-hangs-job`

**Found by.** The review before the fixes began.

**How it showed.** A query of a table with one file ran for ever while one of three holders could not open it.

**Cause.** A speculative copy needed other tasks of the stage to have ended.

**Fix.** A heartbeat says which stages have tasks that all hold a core without using processor time, or wait behind such tasks on all cores. A batch that stays so
for a minute is run elsewhere, again and again if need be. So is one that is computed but unanswered for a minute on an idle network. We did not judge by
scanned rows, since a long sort scans none.

**Test.** `TaskRecoveryTest.theOnlyTaskOfAStageIsRunElsewhereForAsLongAsItHangs` for the coordinator. The script stays in `scripts/bugs`, for the worker.

**Cost.** Protocol: `WorkerActivity.StageProgress.stalled`, in version 5. An older coordinator skips it.
