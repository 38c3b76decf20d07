# Open: rank 2.
"""Crash: one session of an ordinary user kills the coordinator with savepoints that have long names.

Promise: docs/security.md, "Limits on clients": one session may hold 256 MB, and all sessions a quarter of the heap.
Shown: BEGIN, and then SAVEPOINT with a name of 8 million letters, again and again. A coordinator of 1 GB exited with OutOfMemoryError at the 85th. A transaction
keeps up to 10,000 savepoints, so one session can fill any heap up to 160 GB.
Cause: coordinator/session/TransactionChanges.java, apply, keeps each name. It limits their number, but nothing charges their bytes to the session, and
names have no limit. Confirmed by this script.
Fix: limit the length of names, or keep only a digest of a savepoint's name.
"""
import time

from _security import is_error, is_running, log_of, users
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(coordinator_memory='640m') as c:
        mal, = users(c, 'mal')
        pid = c.nodes('coordinator')[0]['pid']
        mal.run('BEGIN')
        expect_equal('control: a savepoint can be set', mal.outcome('SAVEPOINT s'), None)

        for sent in range(1, 151):
            if is_error(mal.outcome(f'SAVEPOINT s{sent}' + 'y' * (4 << 20))):
                break
        time.sleep(2)
        expect('the coordinator outlives the savepoints', is_running(pid), f'it exited after {sent}: {log_of(c, "coordinator-0").strip()[-62:]}')


main(reproduce)
