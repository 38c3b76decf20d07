# Open: rank 1.
"""Lost data: a worker with more than about 1.3 million files can never join again after a restart, so a power cut takes all tables away for good.

Promise: docs/guarantees.md, "Any process may crash ... alone or with all the others. ... These cost time". No limit on a worker's files is
documented or enforced while they are written. Fourteen jobs of the 100,000 files that one job may write reach it on three workers.
Shown: the only thing that matters is the number of names in the folder, so the script does not write them with SQL. It adds 1,400,000 hard links
with the names of data files to worker-0, and restarts it. The worker stays `joining` for ever, and its log repeats "a ReportInventory of ... bytes is
more than the catalog takes at once". It collects no garbage until it has joined, so dropping tables does not help. Workers hold equal shares, so
all of them pass the limit at about the same time, and nothing shows it until they restart or are once declared dead.
Cause (confirmed): worker/.../membership/WorkerMembershipStateMachine.java, report sends the whole inventory in one call, which becomes one entry of
the log, and catalog/.../raft/RaftReplica.java, apply refuses entries of more than 16 MB.
Fix: report the inventory in pages, and admit the worker after the last one.
"""
import os

from _store import kill, min_copies, wait_for, workers_up
from harness import cluster, expect, main

ATTEMPTS, TASKS, FILES_OF_A_TASK = 14, 200, 500


def restart(c, s, worker, seconds):
    def incarnation():
        return s.rows("SELECT incarnation FROM system.nodes WHERE name = %s AND state = 'up'", (worker,))
    before = incarnation()
    kill(c, worker)
    c.stowage('up', '--only', worker)
    return wait_for(lambda: incarnation() not in ([], before), seconds)


def reproduce():
    with cluster(worker_memory='1500m', catalog_memory='1500m', coordinator_memory='1500m', layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT k FROM generate_series(1, 100) AS g (k)')
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        expect('a worker with few files joins again', restart(c, s, 'worker-0', 40))

        folder = os.open(f'{c.dir}/worker-0/files', os.O_RDONLY)
        for attempt in range(ATTEMPTS):
            for task in range(TASKS):
                if task % 100 == 0:
                    original = f'{c.scratch}/empty-{attempt}-{task}'
                    open(original, 'w').close()
                for sequence in range(FILES_OF_A_TASK):
                    os.link(original, f'{3_000_000 + attempt}-{200 + task}-{sequence}.parquet', dst_dir_fd=folder)
        joined = restart(c, s, 'worker-0', 40)
        with open(f'{c.dir}/logs/worker-0.log') as log:
            reason = [line.strip()[:250] for line in log if 'ReportInventory' in line][-1:]
        expect('a worker with 1,400,000 files joins again', joined, f'the workers that are up are {workers_up(s)}: {reason}')


main(reproduce)
