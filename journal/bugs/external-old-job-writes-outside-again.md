# A restored catalog ran an old COPY again

**Scripts.** `external-old-job-writes-outside-again`

**Found by.** The review before the fixes began.

**How it showed.** Monday's report replaced Tuesday's, with no statement from any client.

**Cause.** The backup's unfinished jobs were taken over like any others.

**Fix.** A restore ends those that write outside the cluster, with 40003. The restored catalog has lost their outcome, and later jobs may have
replaced the evidence in the store.

**Test.** `CopyToLocationTest.aRestoredCatalogRunsNoCopyAgain`
