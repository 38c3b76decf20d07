# A join on NUMERIC keys of two scales ran again with the naive plan

**Scripts.** `plan-numeric-keys-of-two-scales-run-naive`

**Found by.** A model that tested plans and layouts.

**How it showed.** The job met an internal error after it had run, and its EXPLAIN failed with XX000.

**Cause.** `JoinOfTables.of` proposed a stored join that `JoinedTables.find` then refused, and the recording of that advice was part of the job.

**Fix.** `JoinOfTables.of` asks `JoinedTables.find`. A fault in recording advice is logged and shown in `system.jobs.fallback`, where tests see it, and the job goes on.

**Test.** `PlainNumericTablesTest` and `JobMetricsCollectorTest`.
