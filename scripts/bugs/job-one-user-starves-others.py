"""Hang: while one user runs as many endless jobs as a coordinator admits, no other user's job runs, however small it is.

Promise: P42 and docs/guarantees.md, "Users get equal shares of the cluster".
Cause: neither a job nor a task is preempted. A worker has extra threads for only as many waiting jobs as it has cores, and does not know their users.
"""
import threading

from _store import wait_for
from harness import Session, cluster, expect_equal, main

JOBS = 12
UNFINISHED = "SELECT count(*) FROM system.jobs WHERE user_name = 'ann' AND state IN ('queued', 'running')"


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        admin.run("CREATE USER ann PASSWORD 'p'", "CREATE USER bob PASSWORD 'p'")
        bob = c.session(0, 'bob', 'p')
        bob.run('CREATE TABLE small AS SELECT i FROM generate_series(1, 100) g(i)', "SET statement_timeout = '40s'")
        url = c.url(0, 'ann', 'p')
        for _ in range(JOBS):
            threading.Thread(target=Session(url).outcome, args=["SELECT count(*) FROM generate_series(1, 1000000000000) g(i) WHERE md5(i::text) < '0'"], daemon=True).start()
        assert wait_for(lambda: admin.rows(UNFINISHED) == [(JOBS,)], 60)
        expect_equal("bob's sum of 100 rows ends beside ann's jobs", bob.outcome('SELECT sum(i) FROM small'), [(5050,)])
        assert admin.rows(UNFINISHED) == [(JOBS,)]


main(reproduce)
