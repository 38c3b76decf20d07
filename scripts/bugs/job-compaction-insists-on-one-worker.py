"""Hang: COMPACT fails, or never ends, while the one worker that holds all the files to be merged has a full or hung disk, although each file has two other holders.

Promise: docs/guarantees.md: a task whose disk hangs "is also run elsewhere", and a worker that cannot reach others has its tasks moved.
Cause: every attempt gave the merge to the worker that holds most, and no other worker could take that task.
"""
import os
import resource

from _links import wait_for_three_copies, within
from _store import files, node
from harness import cluster, expect_equal, main

WORKERS = [f'worker-{n}' for n in range(5)]


def fill(c, full):
    for worker in WORKERS:
        resource.prlimit(node(c, worker)['pid'], resource.RLIMIT_FSIZE, (0 if worker in full else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def hang(c, worker):
    """Opening a FIFO waits as a hung disk does."""
    for name in files(c, worker):
        path = f'{c.dir}/{worker}/files/{name}'
        os.remove(path)
        os.mkfifo(path)


def reproduce():
    for fault in 'full', 'hung':
        with cluster(workers=5, worker_memory='400m', layout_budget=0, copy_deadline=1) as c:
            s = c.session()
            s.run('CREATE TABLE t (k int) UNPARTITIONED PARTITIONS 1', 'INSERT INTO t VALUES (1)')
            wait_for_three_copies(s, 't')
            shared, *others = [worker for worker in WORKERS if files(c, worker)]
            fill(c, others)
            s.run('INSERT INTO t VALUES (2)')
            wait_for_three_copies(s, 't')
            fill(c, [shared] if fault == 'full' else [])
            if fault == 'hung':
                hang(c, shared)
            expect_equal(f'COMPACT ends beside a {fault} disk', within(200, s, 'ALTER TABLE t COMPACT'), None)


main(reproduce)
