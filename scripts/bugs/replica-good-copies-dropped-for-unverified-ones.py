# Open: rank 1.
"""Lost data: when workers return with damaged files, the good copies that repair had made are deleted in favour of theirs, which nobody has read.

Promise: docs/guarantees.md, "Disks may also come back empty, old or damaged", a table whose min_copies is 3 survives "the loss of any two", and "A
file is deleted only when ... its other copies are enough."
Shown: two of six machines are away for half a minute. Repair brings the table back to three good copies on the others. The two return with their files
cut to length zero, as after a file system's repair. Within seconds the system deletes two of the three good copies, and goes on showing min_copies 3.
The loss of one machine then destroys the table. It stays in that state until a job or the scrubber reads the bad copies. The scrubber reads 8 MB a
second, so with 350 GB on a worker that is up to twelve hours. If all three former holders return damaged, no further fault is needed.
Cause (confirmed): worker/.../membership/WorkerFileInventory.java, list reports names only, and catalog/.../state/ReplicaTracker.java, applyInventory
makes the worker a holder of each. NodeRegistry.restorePlaces gives it its copysets back. coordinator/.../repair/ReplicaRepairer.java, carryOut then
sends DropSurplusReplicas at once, and never has the replicas that stay verified.
Fix: before a surplus replica is given up, have the remaining holders verify theirs, at least those that were credited from an inventory.
"""
import os
import shutil
import time

from _store import files, kill, min_copies, wait_for, workers_up
from harness import cluster, expect, expect_equal, main

WORKERS = [f'worker-{i}' for i in range(6)]
QUERY = 'SELECT count(*), sum(k) FROM t'
RIGHT = [(10000, 50005000)]


def reproduce():
    with cluster(workers=6, worker_memory='400m', layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 10000) AS g (k)')
        # Tables that come first in the scrubber's pass, which takes a second for every sixteen. They stand in for a real amount of data.
        for i in range(400):
            s.run(f'CREATE TABLE a{i} (k int)')
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        name = min(files(c, 'worker-0'))

        def good_copies():
            paths = {worker: f'{c.dir}/{worker}/files/{name}' for worker in WORKERS}
            return [worker for worker, path in paths.items() if os.path.exists(path) and os.stat(path).st_size > 0]
        *away, last = good_copies()
        kill(c, *away)
        for worker in away:
            for file in files(c, worker):
                os.truncate(f'{c.dir}/{worker}/files/{file}', 0)
        assert wait_for(lambda: len(workers_up(s)) == 4, 30)
        assert wait_for(lambda: min_copies(s, 't') == 3, 60)
        expect_equal('repair makes three good copies', len(good_copies()), 3)

        c.stowage('up')
        wait_for(lambda: len(good_copies()) == 1, 15, 0.1)
        left, shown = good_copies(), min_copies(s, 't')
        expect('no good copy is deleted in favour of a damaged one', len(left) >= 3, f'only {left} still have {name}, and min_copies is {shown}')

        kill(c, last)
        shutil.rmtree(f'{c.dir}/{last}')
        c.stowage('up')
        time.sleep(2)
        expect_equal('the table survives the loss of one machine', s.outcome(QUERY), RIGHT)


main(reproduce)
