# Open: rank 2.
"""Broken promise: a patched job can shuffle more than the naive plan, if its join returns far more rows than it reads, or if its filters drop nearly all changed rows.

Promise: docs/guarantees.md, "Frugal".
Cause: a patch exchanges the changed days and the ids of the outdated rows, and no measured saving pays for them.
See journal/patched-outputs.md.
"""
from harness import cluster, expect, main

JOB = 'CREATE OR REPLACE TABLE pairs AS SELECT a.k FROM t a JOIN t b USING (k) WHERE a.v < 10000 AND b.v < 10000'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i % 100 AS k, i AS v FROM generate_series(1, 60000) g(i)')
        s.run(JOB, 'DELETE FROM t WHERE v <= 5', JOB, 'SET planner = naive', JOB)
        (naive,), (patched,) = s.rows('SELECT shuffled_bytes FROM system.jobs ORDER BY id DESC LIMIT 2')
        expect('the patch shuffles no more than the naive plan', patched <= naive, f'{patched} > {naive}')


main(reproduce)
