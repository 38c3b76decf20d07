# Open: rank 2.
"""Crash: a GROUP BY over a join that spills fills the heap of every worker and fails with 53200, if the join returns some tens of thousands of rows.

Promise: docs/guarantees.md: "A worker's memory is bounded in bytes, whatever the width of the rows." ARCHITECTURE.md: operators that keep rows
"reserve from a pool, and spill when it refuses".
Shown: two tables of about 250 MB each, with texts of 384 bytes, are joined on workers of 250 MB, and the pairs are put into 100 groups. The job works if
5,000 or 300,000 ids match. If 25,000 match, the task runs out of heap on each worker in turn, and the job never gives an answer. Workers of 1 GB ran out of
heap in the same way, on two co-located hash tables of 3 GB with 150,000 matches.
Cause (read from the code, and both controls fit): execution/aggregate/AggregateInputPartitioner.java, add, keeps the first 32,768 rows in `first` without
compacting them, and reserves only RowHashPartitioner.bytesOf, their size when copied. A join's batch refers to all the text of its hash table. So `first` keeps
alive the table of every partition of the GraceHashJoin, after the join has given back its reservation. With 5,000 matches CoalesceBatchesOperator
has copied the small batches, and with 300,000 the rows of the first four partitions fill `first`.
Fix: compact a batch before keeping it, as the comment of Batch demands.
"""
from _size import full_heaps
from harness import cluster, expect_equal, main

TABLE = ('CREATE OR REPLACE TABLE {} UNPARTITIONED PARTITIONS 1 AS '
         'SELECT i + {} AS id, repeat(md5(i::text), 12) AS note FROM generate_series(1, {}) g(i)')
GROUPS = ('SELECT count(*), sum(pairs), sum(length(one) + length(other)) FROM (SELECT count(*) AS pairs, max(sent.note) AS one, max(seen.note) AS other '
          'FROM sent JOIN seen USING (id) GROUP BY id % 100) grouped')


def reproduce():
    with cluster(worker_memory='250m', layout_budget=0) as c:
        s = c.session()
        s.run(TABLE.format('sent', 0, 600_000))
        for what, matches in [('control: 5,000 matches', 5000), ('control: 300,000 matches', 300_000), ('25,000 matches', 25_000)]:
            s.run('RESET statement_timeout', TABLE.format('seen', 600_000 - matches, 700_000), "SET statement_timeout = '25s'")
            expect_equal(what, s.outcome(GROUPS), [(100, matches, 100 * 2 * 384)])
            expect_equal(f'{what}: the times that a heap was full', full_heaps(c), 0)


main(reproduce)
