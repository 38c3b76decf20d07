"""Broken promise: a write that another coordinator takes over has lost its `statement_timeout`. It runs for as long as it takes, and may publish long after.

Promise: P44 and P48. The promise check found it in seed 608.
Cause: the timer belongs to the session (OpenStatements), and JobRecovery sets none for a job that it resumes.
Fix: give a resumed job its timeout again.
"""
import threading

from _raft import kill, wait_for
from harness import cluster, expect_equal, main

ENDLESS = "CREATE TABLE t AS SELECT count(*) AS n FROM generate_series(1, 1000000000000) g(i) WHERE md5(i::text) < '0'"
TIMEOUT_SECONDS, PATIENCE_SECONDS = 15, 60


def reproduce():
    with cluster(coordinators=2) as c:
        writer, watcher = c.session(0), c.session(1)

        def job():
            return watcher.rows("SELECT state, error_code FROM system.jobs WHERE job_key = 'k'")
        writer.run(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'", "SET job_key = 'k'")
        told = []
        sending = threading.Thread(target=lambda: told.append(writer.outcome(ENDLESS)), daemon=True)
        sending.start()
        assert wait_for(lambda: job() == [('running', None)], TIMEOUT_SECONDS), job()
        kill(c, 'coordinator-0')
        sending.join()
        assert not told[0].startswith('57014'), 'the timeout came before the kill'
        wait_for(lambda: job()[0][0] not in ('queued', 'running'), PATIENCE_SECONDS, pause=1)
        expect_equal('the job has been stopped by its timeout', job()[0][1], '57014')


main(reproduce)
