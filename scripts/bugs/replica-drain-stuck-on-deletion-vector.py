# Open: rank 2.
"""Hang: once any worker has been lost for good, draining another never finishes if a table has deleted rows.

Promise: docs/catalog.md, "`./stowage drain WORKER` moves a worker's files to the others while jobs run, and returns when it may be stopped."
Shown: six workers, and a table from which some rows were deleted. One worker dies, and repair brings everything back to three copies. Then a worker
that shared files with it is drained. Its data files are moved within seconds, and its deletion vectors never are. The script gives up after 25 seconds.
By the code, the command fails after ten minutes, and again whenever it is repeated. The control is the same drain before the loss.
Cause (confirmed): catalog/.../table/ReplicaRepairFinder.java, repairsOfDeletionVectors gives a vector the holders of its data file as its home. A dead
worker is never taken off a list of holders. So in need, `sources.containsAll(home)` stays false, and no replica of the vector is ever surplus.
Fix: leave workers that have lost their places out of a vector's home, or out of the lists of holders.
"""
import subprocess

from _store import files, kill, min_copies, wait_for, workers_up
from harness import cluster, expect, expect_equal, main


def drain(c, worker, seconds):
    """None if it finished, and otherwise what it printed."""
    try:
        c.stowage('drain', worker, timeout=seconds)
    except subprocess.TimeoutExpired as waiting:
        return f'after {seconds} s it has printed {(waiting.stdout or b"").decode().splitlines()}'
    return None


def reproduce():
    with cluster(workers=6, worker_memory='400m', layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 10000) AS g (k)', 'DELETE FROM t WHERE k % 100 = 0')
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        stuck = drain(c, 'worker-5', 40)
        expect('a drain finishes while no worker has been lost', stuck is None, stuck)

        partner = max((f'worker-{i}' for i in range(1, 5)), key=lambda other: len(files(c, other) & files(c, 'worker-0')))
        kill(c, 'worker-0')
        assert wait_for(lambda: 'worker-0' not in workers_up(s), 30)
        assert wait_for(lambda: min_copies(s, 't') == 3, 60)
        stuck = drain(c, partner, 25)
        expect('a drain finishes after another worker was lost', stuck is None, stuck)
        expect_equal('the rows are all there', s.outcome('SELECT count(k) FROM t'), [(9900,)])


main(reproduce)
