# A worker that could not call the others had the healthy ones given up

**Scripts.** `job-worker-that-cannot-call-fails-jobs`

**Found by.** The review before the fixes began.

**How it showed.** A join failed with 53000 while one worker of four could open no connection.

**Cause.** The worker that reported a failed fetch was always believed, and got the task again.

**Fix.** See [broken links](job-one-broken-link-fails-writes.md). A worker that has failed to reach most of the others, or eight in a large cluster, gets tasks
that use the network only if nobody else can run them. It is reported to `UnreachableWorkerList` in place of those that it blamed.

**Test.** `BrokenLinksTest.oneWorkerCannotCallTheOthers`.
