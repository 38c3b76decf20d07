# Forty queries of a table with a large definition, one after another, killed the coordinator

**Scripts.** `limits-cursors-keep-their-tables`, once its cursors were no longer refused.

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md).

**How it showed.** Each `SELECT k FROM t` of a table with a DEFAULT of 6 MB left 10 MB on the coordinator's heap, also after its result had been read. One of 500 MB exited at the 42nd.

**Cause.** `EncodedStageCache` kept the last 64 stages, whatever their size. A stage has its tables' definitions, and any rows that are part of its plan.

**Fix.** The cache holds them weakly.

**Test.** `EncodedStageCacheTest`, which fails without the fix.

**Cost.** A stage is encoded again if memory is collected while it is being sent to its workers.
