"""Broken promise: after ALTER USER ... RESET pool, her waiting jobs of a pool with max_jobs = 1 all start, and still show that pool.

system.jobs then lists three running jobs in it, and system.pools none.

Promise: P98, "a job keeps its pool", and P99, "Jobs beyond `max_jobs` wait".
Cause: admission (PoolDirectory.poolOf) and system.pools go by the user's present pool, and system.jobs by the job's own.
"""
import threading
import time

import _store
import harness

ENDLESS = "SELECT count(*) FROM generate_series(1, 100000000000) g WHERE md5(g::text) = 'x'"


def reproduce() -> None:
    with harness.cluster() as cluster:
        admin = cluster.session()

        def states() -> list[str]:
            return sorted(state for state, in admin.rows("SELECT state FROM system.jobs WHERE pool = 'reports'"))

        admin.run("CREATE USER ann PASSWORD 'secret'", 'CREATE POOL reports WITH (max_jobs = 1)', 'ALTER USER ann SET pool = reports')
        for _ in range(3):
            session = cluster.session(user='ann', password='secret')
            threading.Thread(target=session.outcome, args=(ENDLESS,), daemon=True).start()
        assert _store.wait_for(lambda: len(states()) == 3 and 'running' in states(), 30)
        time.sleep(2)
        harness.expect_equal('control: the pool runs one job of three', states(), ['queued', 'queued', 'running'])
        admin.run('ALTER USER ann RESET pool')
        _store.wait_for(lambda: 'queued' not in states(), 8)
        harness.expect('after its user has left, the pool runs at most one job', states().count('running') <= 1, states())


harness.main(reproduce)
