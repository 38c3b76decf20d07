# Open: rank 1.
"""Lost data: a second worker that is started on a running worker's folder is let in, and the cluster then deletes every copy of confirmed files.

Promise: docs/guarantees.md, "A file is deleted only when the catalog's log says ... that its other copies are enough", and "Two workers on
one machine count as one copy". The brief asks for many workers on each machine.
Shown: three machines have a worker each, and a table with three copies. On each machine a second worker is started with another port and
name but the same --data. That is what happens with deploy/stowage.conf, which has one worker.data, if only the port is given on the command
line. Nothing complains. Within seconds many of the table's files are gone from all three machines, with no fault at all.
Cause (confirmed): worker/.../node/WorkerNode.java and storage/.../store/LocalDataFileStore.java, in: a worker does not lock its folder, as a
catalog member does in CatalogMemberFolder. The second worker reports the first one's files as its own replicas. ReplicaRepairFinder.need finds
one of the two surplus, and FileGarbageCollector.step deletes the one physical file that both stand for. It happens on all machines at once.
Fix: lock the folder for the life of the process before anything in it is read or deleted, and refuse to start otherwise.
"""
import time

from _store import extra_workers, files, min_copies, wait_for, workers_up
from harness import cluster, expect, expect_equal, main

QUERY = 'SELECT count(*), sum(k) FROM t'
RIGHT = [(10000, 50005000)]


def reproduce():
    with cluster(worker_memory='400m', layout_budget=0) as c, extra_workers(c) as start:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) PARTITIONS 24 AS SELECT k FROM generate_series(1, 10000) AS g (k)')
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        expect_equal('the table is readable at first', s.outcome(QUERY), RIGHT)
        written = files(c, 'worker-0')

        seconds = [start(f'second-{i}', f'machine-{i}', f'{c.dir}/worker-{i}') for i in range(3)]
        wait_for(lambda: len(workers_up(s)) == 6 or all(each.poll() is not None for each in seconds), 40)

        def lost():
            return written.difference(*(files(c, f'worker-{i}') for i in range(3)))
        if len(workers_up(s)) > 3:
            wait_for(lost, 30)
            time.sleep(1)
        expect('every file is still on some machine', not lost(), f'{len(lost())} of {len(written)} are on none')
        expect_equal('the table is readable afterwards', s.outcome(QUERY), RIGHT)


main(reproduce)
