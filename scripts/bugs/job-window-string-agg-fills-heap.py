# Open: rank 2.
"""Crash: string_agg over a window fills the heap of every worker, although its values have only 13 KB.

Promise: docs/guarantees.md: "A worker's memory is bounded in bytes, whatever the width of the rows", and beyond the limits of docs/sql.md
"the job fails with 54000, and no other job does". docs/types.md allows string_agg with OVER, and groups as large as a row.
Shown: each of 20,000 rows gets the last 401 codes, which is 13 KB. On workers of 250 MB the task runs out of heap on each worker in turn, again and again,
and the job gives no answer. The same happens to a running string_agg in partitions of 1,000 rows. A frame of 11 rows works.
Cause (read from the code): execution/window/WindowOperator.java, next, chooses the rows of a slice from the longest text of its input, which bounds
the results of min, max, lag and the like, but not those of string_agg. So SlidingFrameAggregator.flushResults and takeResults build the results of 4,096 rows
at once, and copy them twice, without a reservation. SlidingFrameAggregator.noteResult also fills 1,024 states without calling reportGrowth.
Fix: end a slice when its results reach a batch's bytes, and count the pending results.
"""
from _size import full_heaps
from harness import cluster, expect, expect_equal, main

LONGEST = "SELECT count(*), max(length(codes)) FROM (SELECT string_agg(code, ',') OVER ({}) AS codes FROM scans) framed"


def reproduce():
    with cluster(worker_memory='250m') as c:
        s = c.session()
        s.run('CREATE TABLE scans AS SELECT i AS id, md5(i::text) AS code FROM generate_series(0, 19999) g(i)', "SET statement_timeout = '15s'")
        expect_equal('control: a frame of 11 rows', s.outcome(LONGEST.format('ORDER BY id ROWS 10 PRECEDING')), [(20_000, 11 * 33 - 1)])
        for what, window, rows in [('a frame of 401 rows', 'ORDER BY id ROWS 400 PRECEDING', 401),
                                   ('partitions of 1,000 rows', 'PARTITION BY id / 1000 ORDER BY id', 1000)]:
            before = full_heaps(c)
            got = s.outcome(LONGEST.format(window))
            expect(f'{what}: the answer, or a refusal with 54000', got == [(20_000, rows * 33 - 1)] or str(got).startswith('54000'), got)
            expect_equal(f'{what}: the times that a heap was full', full_heaps(c) - before, 0)


main(reproduce)
