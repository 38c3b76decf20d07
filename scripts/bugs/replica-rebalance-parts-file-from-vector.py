# Open: rank 1.
"""Broken promise: while files move to new workers, a table with deleted rows becomes unreadable, with no fault at all.

Promise: docs/catalog.md, adding and draining workers happen "while jobs run". docs/guarantees.md, "A data file is read only on a worker that has
its vector too. If no worker has both, the job waits for repair."
Shown: a small table, then 1.8 GB of other tables, then a DELETE in the small table. Two new workers are started, and the two old ones are drained.
The small table's data files are moved first and given up by the old workers. Their deletion vectors are the youngest files, and wait until all the
other tables have been moved. For that long no worker has both, and queries fail after their 15 seconds with "no copy of file ... can be read". Here
that is half a minute. With real amounts of data it is hours. Growing a cluster several times over does the same without any drain, in the slices
that get three new workers.
The message advises to replace the table, whose rows are all safe. The script needs about 4.5 GB of disk.
Cause (confirmed): catalog/.../table/ReplicaRepairFinder.java, need calls a data file's old replicas surplus without looking at its vector, and
ReplicaTracker.isFullSet does not either. Urgency ranks the vector by its own attempt, and coordinator/.../repair/RepairPlan.java, of spends the
round's budget on older files first, but drops every surplus replica whatever the budget.
Fix: drop a replica of a data file only if enough of the remaining holders have its vector too. Copy a vector together with its file.
"""
import subprocess
import time

from _store import min_copies, wait_for
from harness import cluster, expect, expect_equal, main

NOISE = ', '.join(f'(k * {factor}::bigint % 2147483647) * (k * {factor + 7}::bigint % 4294967291) AS c{i}'
                  for i, factor in enumerate(range(1000003, 900000000, 90000049)))
QUERY = 'SELECT count(*), sum(k) FROM t'
RIGHT = [(9900, 49500000)]


def reproduce():
    with cluster(workers=2, worker_cores=2, layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 10000) AS g (k)')
        for i in range(22):
            s.run(f'CREATE TABLE other{i} AS SELECT {NOISE} FROM generate_series(1, 1000000) AS g (k)')
        s.run('DELETE FROM t WHERE k % 100 = 0')
        assert wait_for(lambda: min_copies(s, 't') == 2, 30)
        expect_equal('the table is readable at first', s.outcome(QUERY), RIGHT)

        c.stowage('up', '--workers', 4)
        drains = [subprocess.Popen(['./stowage', 'drain', '--dir', c.dir, f'worker-{i}'], stdout=subprocess.DEVNULL) for i in range(2)]
        try:
            outcome, deadline = RIGHT, time.monotonic() + 150
            while outcome == RIGHT and any(each.poll() is None for each in drains) and time.monotonic() < deadline:
                outcome = s.outcome(QUERY)
                time.sleep(0.2)
            expect('the table stays readable while the workers are drained', outcome == RIGHT, outcome)
        finally:
            for each in drains:
                each.kill()
                each.wait()


main(reproduce)
