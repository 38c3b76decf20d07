# A query of system tables that also read an ordinary table waited behind running jobs

**Scripts.** `job-system-query-waits-for-jobs`

**Found by.** A review of [the fix that pins such a query's files](job-system-query-loses-its-files.md), which had caused it.

**How it showed.** While its user had six long jobs, a join of `system.jobs` with a table of one row got no answer in 20 s.

**Cause.** Its tasks ran under the number that Begin had given the attempt. A worker runs only those with an unlisted number on the threads that it keeps aside.

**Fix.** Begin still pins the files, but the tasks run under an unlisted number again.

**Test.** `ListingSnapshotTest.aQueryThatPinsFilesStillRunsAsideFromTheTasksOfJobs`.

**Cost.** As in the release before, such a query reads another copy in place of a damaged one, but does not report it, since the catalog dates a report by its attempt.
