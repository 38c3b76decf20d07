# One worker that could not write failed every large UPDATE

**Scripts.** `job-unwritable-worker-fails-updates`

**Found by.** The review before the fixes began.

**How it showed.** An UPDATE, and a write that reads a WITH query twice, failed with 58030 in every attempt.

**Cause.** The writing task read a task output in place, so no other worker could take it over.

**Fix.** `TaskRouter` has such outputs forwarded to the worker that takes the task. A worker that declines a task which nobody else can run is reported to
`UnreachableWorkerList`.

**Test.** `BrokenLinksTest.aWriteMovesAwayFromTheOnlyWorkerThatHasItsInput`.

**Cost.** The forwarded rows count as `retry_bytes`.
