# Open: rank 2.
"""Crash: a small table that is added to and then replaced by a copy of itself gets several times as many partitions each time, until its jobs take the workers down.

Promise: P43. The promise check found it in seed 401. job-update-of-many-files-fills-heap shows the crash itself.
Cause: AdaptivePlanRunner.contents gives a table without a declared layout one partition for each task that wrote it, and TaskPlanner.byHolder
cuts a partition into several tasks wherever its files have no common holder. Each INSERT then writes a file to every partition.
"""
from harness import cluster, expect, main

ROUNDS, INSERTS, ROWS = 3, 12, 200


def reproduce():
    with cluster(workers=6, layout_budget=0) as c:
        session = c.session()
        session.run('CREATE TABLE t (batch bigint, i bigint)')
        counts = []
        for _ in range(ROUNDS):
            counts += session.rows("SELECT partitions FROM system.tables WHERE name = 't'")[0]
            session.run(*(f'INSERT INTO t SELECT {batch}, i FROM generate_series(1, {ROWS}) g(i)' for batch in range(INSERTS)),
                        'CREATE OR REPLACE TABLE t AS SELECT * FROM t')
        counts += session.rows("SELECT partitions FROM system.tables WHERE name = 't'")[0]
        expect(f'{ROUNDS * INSERTS * ROWS} rows stay in few partitions', counts[-1] <= 4 * counts[0], f'it had {counts}')


main(reproduce)
