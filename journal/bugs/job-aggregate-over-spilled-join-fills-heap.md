# A GROUP BY over a join that spills filled the heap

**Scripts.** `job-aggregate-over-spilled-join-fills-heap`

**Found by.** The review before the fixes began.

**How it showed.** With 25,000 matches among 250 MB of rows, the task ran out of heap on each worker in turn.

**Cause.** `AggregateInputPartitioner` kept its first batches as they came. Each kept the hash table of one partition of the join alive.

**Fix.** It compacts them. We read the other operators that keep batches: they compact them, or reserve all that they retain.

**Test.** `KeptBatchesTest.anAggregationDoesNotKeepTheHashTablesOfAJoinAlive`.

**Cost.** Up to 32,768 rows of each aggregation are copied once more.
