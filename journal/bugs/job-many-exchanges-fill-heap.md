# A join of nine small tables with many partitions filled the heap of every worker

**Scripts.** `job-many-exchanges-fill-heap`

**Found by.** [A hunt in storage](storage-hunt.md).

**How it showed.** A table of 10 MB in 620 ranges was joined to itself eight times, on three workers of 600 MB. All three were declared dead, and were still away when the cluster was stopped half a minute later.
Twelve joins of two tables at once did the same.

**Cause.** [The fix for UPDATEs](job-update-of-many-files-fills-heap.md) let each exchange make 131,072 requests of a worker before it was given relays. A request takes about a kilobyte. Neither the worker's
memory counted, nor the other exchanges of the job.

**Fix.** `ExchangeRelayPlan.Limits` lets the exchanges that a job runs at once share a thirty-second of a worker's heap.

**Test.** The script, which stays because it needs real heaps, and `ExchangeRelayPlanTest.smallWorkersAndManyExchangesAtOnceNeedRelaysSooner`. The older cases of that class now name a worker's memory, for which the limit is the former one.

**Cost.** Small workers use relays sooner, so rows cross the network twice from about 13,000 requests on a worker of 600 MB. Large ones use them later: from about 440,000 on 16 GB.
Many jobs that were each just under the limit could still fill a heap. That [is fixed too](job-many-jobs-requests-fill-heap.md).
