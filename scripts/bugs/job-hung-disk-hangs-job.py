# Open: rank 2.
"""Hang: a job of one task never ends if the disk of its worker hangs, although two other workers have the file.

Promise: docs/guarantees.md: faults "cost time, and may fail a job", and "the work of a dead or very slow worker is spread over many others".
Shown: a table of one file has three copies. One worker's open() of that file never returns, as on a disk that hangs; a FIFO in the
file's place stands in for that. The worker's heartbeats go on. The query is still running after 90 seconds, with the other workers idle.
A query of a table with twelve partitions gets round the same fault in a few seconds.
Cause (read from the code, and it fits the control): coordinator/.../dispatch/StragglerDetector.java, areFew, needs at least as many ended batches
of a stage as running ones. So a stage of one batch is never copied, however long it has made no progress. Nothing else times a task out.
Fix: copy a batch that has used no CPU and moved no bytes for HUNG, whatever its siblings have done.
"""
import os
import time

from _files import Background
from _links import wait_for_three_copies
from _store import files
from harness import cluster, expect, main


def hang(c, worker, names):
    """Returns a function that puts the files back."""
    paths = [f'{c.dir}/{worker}/files/{name}' for name in names]
    for path in paths:
        os.rename(path, path + '.aside')
        os.mkfifo(path)

    def restore():
        for path in paths:
            os.close(os.open(path, os.O_RDWR))
            os.rename(path + '.aside', path)
    return restore


def reproduce():
    with cluster(layout_budget=0, worker_cores=4) as c:
        s = c.session()
        s.run('CREATE TABLE small UNPARTITIONED PARTITIONS 1 AS SELECT k FROM generate_series(1, 1000) AS g (k)')
        wait_for_three_copies(s, 'small')
        small = files(c, 'worker-0')
        s.run('CREATE TABLE large PARTITIONED BY HASH (k) PARTITIONS 12 AS SELECT k FROM generate_series(1, 3000000) AS g (k)')
        wait_for_three_copies(s, 'large')
        large = files(c, 'worker-0') - small
        # Any holder may be chosen for the task.
        for worker in ['worker-0', 'worker-1', 'worker-2'] * 8:
            restore = hang(c, worker, small)
            one = Background(c.session(), 'SELECT count(*) FROM small WHERE k % 2 = 0')
            if one.result(5) == 'running':
                break
            restore()
        hang(c, worker, large)
        began, many = time.monotonic(), Background(c.session(), 'SELECT count(*) FROM large WHERE k % 2 = 0')
        expect('control: a job of many tasks is answered', many.result(90) == [(1500000,)], many.outcome)
        outcome = one.result(max(1, began + 90 - time.monotonic()))
        expect('a job of one task is answered, or fails', outcome == [(500,)] or str(outcome).startswith(('53', '58')),
               f'it is {outcome} after 90 s; the nodes are {[n["state"] for n in c.nodes()]}')


main(reproduce)
