"""Hang: while many users each run an endless job, so that a coordinator's spare places or a worker's spare threads are taken too, no other user's job runs, however small it is. One endless job that claims all memory likewise keeps every other large job waiting.

Promise: P42 and docs/guarantees.md, "Users get equal shares of the cluster".
Cause: neither a job nor a task is preempted. Only four places and four threads are spared for users who have none, and no memory is.
Fix: tasks yield and can be evicted, and admission has room for short jobs (journal/task-scheduler.md).
"""
import threading

from _store import wait_for
from harness import Session, cluster, expect_equal, main

JOBS = 12
LARGE = "SELECT i FROM generate_series(1, 1000000000000) g(i) WHERE md5(i::text) < '0' ORDER BY -i"


def two_large_jobs(c, admin):
    sessions, threads, running = [], [], []
    for user in 'ann0', 'bob':
        sessions.append(c.session(0, user, 'p'))
        threads.append(threading.Thread(target=sessions[-1].outcome, args=[LARGE], daemon=True))
        threads[-1].start()
        running.append(bool(wait_for(lambda: admin.rows(f"SELECT 1 FROM system.jobs WHERE user_name = '{user}' AND state = 'running'"), 25)))
    expect_equal("bob's large job starts beside ann's", running, [True, True])
    for session, thread in zip(sessions, threads):
        session.connection.cancel()
        thread.join(30)


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        admin.run(*(f"CREATE USER ann{n} PASSWORD 'p'" for n in range(JOBS)), "CREATE USER bob PASSWORD 'p'")
        bob = c.session(0, 'bob', 'p')
        bob.run('CREATE TABLE small AS SELECT i FROM generate_series(1, 100) g(i)', "SET statement_timeout = '40s'")
        two_large_jobs(c, admin)
        url = c.url(0, 'ann{}', 'p')
        for n in range(JOBS):
            threading.Thread(target=Session(url.format(n)).outcome, args=["SELECT count(*) FROM generate_series(1, 1000000000000) g(i) WHERE md5(i::text) < '0'"], daemon=True).start()
        assert wait_for(lambda: admin.rows("SELECT count(*) FROM system.jobs WHERE user_name LIKE 'ann%' AND state IN ('queued', 'running')") == [(JOBS,)], 60)
        expect_equal("bob's sum of 100 rows ends beside the others' jobs", bob.outcome('SELECT sum(i) FROM small'), [(5050,)])


main(reproduce)
