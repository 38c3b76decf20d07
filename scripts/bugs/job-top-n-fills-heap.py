# Open: rank 2.
"""Crash: ORDER BY ... LIMIT fills the heap of every worker and fails with 53200, if its first rows are long and later rows are short.

Promise: docs/guarantees.md: "A worker's memory is bounded in bytes, whatever the width of the rows." ARCHITECTURE.md: operators that keep rows
"reserve from a pool, and spill when it refuses".
Shown: a table has 6,000 documents of 48 KB, and then 194,000 short ones. On workers of 250 MB, the first 150,000 rows in an order are found in two
seconds, by spilling. The first 10,000 are never found: the task runs out of heap on each worker in turn, about 35 times in over a minute, and the job
then fails with 53200. Meanwhile other users' tasks meet the full heap too; in one run a job of half a second took 62 seconds.
Cause (confirmed by the stack of the OutOfMemoryError): execution/sort/TopNOperator.java, cutBack, collects the first N rows in the list `kept`, which
has no reservation. Its guard in collect, rowsInMemory() >= count, shows that N of the latest rows fit, but the N that are kept come from the spilled
runs and may be any number of times wider.
Fix: pass the kept rows straight into a second sorter or a SpillableBatchBuffer, so that they are reserved and can spill.
"""
from _size import full_heaps
from harness import cluster, expect_equal, main

FIRST = 'SELECT count(*), sum(length(body)) FROM (SELECT * FROM documents ORDER BY score LIMIT {}) first'


def reproduce():
    with cluster(worker_memory='250m') as c:
        s = c.session()
        s.run('CREATE TABLE documents UNPARTITIONED PARTITIONS 1 SORTED BY (id) AS SELECT i AS id, CASE WHEN i <= 6000 THEN i ELSE 1000000 - i END AS score, '
              'repeat(md5(i::text), CASE WHEN i <= 6000 THEN 1500 ELSE 1 END) AS body FROM generate_series(1, 200000) g(i)', "SET statement_timeout = '30s'")
        for what, limit in [('control: the first 150,000 rows', 150_000), ('the first 10,000 rows', 10_000)]:
            expect_equal(what, s.outcome(FIRST.format(limit)), [(limit, 6000 * 48_000 + (limit - 6000) * 32)])
            expect_equal(f'{what}: the times that a heap was full', full_heaps(c), 0)


main(reproduce)
