# Open: rank 1.
"""Broken promise: one worker that cannot write fails every large UPDATE, and every write that reads a shared WITH query in place.

Promise: docs/guarantees.md, "The catalog": a worker that cannot write stays up, and "the worker's writes move to others".
journal/write-errors.md: "A worker whose disk never recovers shows only as retries."
Shown: of six workers, one gets an error for every write, by the same means as WRITE_ERRORS in `bench faults`. A plain CREATE TABLE
AS succeeds. An UPDATE of one row in a hundred, and a CREATE TABLE AS that reads a WITH query twice, each fail after a dozen attempts
with 58030, "could not write file". They fail for as long as that worker is up, and succeed once it is stopped.
Cause: coordinator/.../dispatch/TaskDispatcher.java, handleFault and launch (confirmed by the coordinator's log). The writing task
reads AssignedInput.LocalOutputs, which only their holder can read. After TaskFault.Declined no other candidate exists, and launch
throws. Nothing is remembered beyond that task, so each new attempt computes the same output on the same worker. Any other reason
to decline has the same effect: a full disk, a full heap, or links over which no copy can be sent.
Fix: when a task is declined by the only worker that has its input, fetch that input from there or recompute it on another holder.
Let the job's later attempts leave out the workers that declined it.
"""
import resource

from _links import wait_for_three_copies, within
from harness import cluster, expect_equal, main

ROWS = 600000
SHARED = 'CREATE TABLE gaps AS WITH x AS (SELECT id, sum(n) AS n FROM t GROUP BY id) SELECT id, n - (SELECT min(n) FROM x) AS gap FROM x'


def reproduce():
    with cluster(workers=6, worker_memory='300m', layout_budget=0) as c:
        s = c.session()
        s.run(f'CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, 0 AS n FROM generate_series(1, {ROWS}) g(i)')
        wait_for_three_copies(s, 't')
        resource.prlimit(c.nodes('worker')[0]['pid'], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

        expect_equal('a plain CREATE TABLE AS', within(100, s, 'CREATE TABLE plain AS SELECT * FROM t'), None)
        expect_equal('a CREATE TABLE AS that reads a WITH query twice',
                     within(100, s, SHARED) or s.outcome('SELECT count(*), sum(gap) FROM gaps'), [(ROWS, 0)])
        expect_equal('an UPDATE', within(100, s, 'UPDATE t SET n = n + 1 WHERE id % 100 = 2')
                     or s.outcome('SELECT count(*), sum(n) FROM t'), [(ROWS, ROWS // 100)])


main(reproduce)
