# A patch failed on a row that its query drops

**Scripts.** `patch-fails-on-row-that-query-filters-out`

**Found by.** A model that tested patched jobs.

**How it showed.** A job that was patched by month failed with 22008 on a far date that its WHERE dropped.

**Cause.** The changed days are computed before the query's other conditions.

**Fix.** After a data exception in a patch, the job runs in full.

**Cost.** A job that really fails on a value does so only in its full run.

**Test.** `PatchedOutputsTest.aDayThatTheQueryNeverComputesFailsNoJob`.
