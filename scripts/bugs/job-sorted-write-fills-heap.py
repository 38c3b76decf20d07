# Open: rank 2.
"""Crash: writing a table of many partitions that is sorted by a long text fills the heap of every worker, again and again.

Promise: docs/guarantees.md: "A worker's memory is bounded in bytes, whatever the width of the rows." The rows and the number of partitions are far within
the limits of docs/sql.md.
Shown: 6,000 texts of 192 KB are written into 5,000 partitions, on workers of 250 MB. That works without SORTED BY, and it works with SORTED BY and
6 partitions. With both, the tasks run out of heap on each worker in turn.
Cause (read from the code, and both controls fit): every open file has a columns/compare/SortOrderVerifier, which keeps a copy of the last row's sort keys.
storage/write/SortedRunWriter.java, retainedBytes, does not count that copy, so TableWriter.enforceMemoryLimit never frees it.
Fix: count the last row as memory that only finishing the file frees.
"""
from _size import full_heaps
from harness import cluster, expect_equal, main

WRITE = ('CREATE OR REPLACE TABLE pages PARTITIONED BY HASH (id) {} AS '
         'SELECT i AS id, repeat(md5(i::text), 6000) AS body FROM generate_series(1, 6000) g(i)')


def reproduce():
    with cluster(worker_cores=2, worker_memory='250m', layout_budget=0) as c:
        s = c.session()
        s.run("SET statement_timeout = '30s'")
        for what, layout in [('control: not sorted', 'PARTITIONS 5000'), ('control: 6 partitions', 'PARTITIONS 6 SORTED BY (body)'),
                             ('5,000 sorted partitions', 'PARTITIONS 5000 SORTED BY (body)')]:
            expect_equal(what, s.outcome(WRITE.format(layout) + '; SELECT count(*) FROM pages'), [(6000,)])
            expect_equal(f'{what}: the times that a heap was full', full_heaps(c), 0)


main(reproduce)
