# ORDER BY with LIMIT filled the heap if its first rows were long

**Scripts.** `job-top-n-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** The first 10,000 rows, 6,000 of them of 48 KB, were never found on workers of 250 MB.

**Cause.** `TopNOperator` collected the rows to keep in a list without a reservation.

**Fix.** They go through a `SpillableBatchBuffer`. If that spills, the next cut waits for four times as many candidates.

**Test.** The script stays in `scripts/bugs`, because only a small heap shows memory that is held within one call.
