"""Crash: an UPDATE of a few thousand rows in thousands of small files fills the heaps of the workers, which then answer nobody.

Promise: P43 and P49. The promise check found it in seed 401. It shows unless the files are merged first.
Cause: DeletionTaskPlanner.groups starts a task wherever two neighbouring files have different holders, and the scan has a task for nearly each file too
(TaskPlanner.byHolder). Every task of the one asks every task of the other, and StageShuffleInputs holds these millions of requests at once, uncharged.
"""
from _raft import log, within
from harness import cluster, expect, expect_equal, main

WORKERS, PARTITIONS, INSERTS = 6, 500, 16


def reproduce():
    with cluster(workers=WORKERS, layout_budget=0) as c:
        session = c.session()
        session.run(f'CREATE TABLE t (i bigint, v bigint) UNPARTITIONED PARTITIONS {PARTITIONS}',
                    *[f'INSERT INTO t SELECT i, 0 FROM generate_series(1, {2 * PARTITIONS}) g(i)'] * INSERTS)
        before = log(c, 'coordinator-0')
        expect_equal('the UPDATE succeeds', within(60, lambda: session.outcome('UPDATE t SET v = 1 WHERE i % 3 > 0')), None)
        dead = log(c, 'coordinator-0')[len(before):].count('DeclareWorkerDead')
        expect('no worker falls silent', not dead, f'{dead} were declared dead')


main(reproduce)
