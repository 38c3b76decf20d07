# Open: rank 2.
"""Hang: while one user's job has a long task on every core, no other user's job runs, however small it is.

Promise: P42 and docs/guarantees.md, "Users get equal shares of the cluster".
Cause: shares are kept only by admission, and by the order in which tasks start. A task that runs keeps its core until it ends.
"""
import threading
import time

from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2, worker_cores=2) as c:
        admin = c.session()
        admin.run("CREATE USER ann PASSWORD 'p'", "CREATE USER bob PASSWORD 'p'")
        ann, bob = c.session(0, 'ann', 'p'), c.session(0, 'bob', 'p')
        bob.run('CREATE TABLE small AS SELECT i FROM generate_series(1, 100) g(i)', "SET statement_timeout = '40s'")
        endless = threading.Thread(target=ann.outcome, args=["SELECT count(*) FROM generate_series(1, 1000000000000) g(i) WHERE md5(i::text) < '0'"], daemon=True)
        endless.start()
        deadline = time.monotonic() + 60
        while admin.rows('SELECT count(*) FROM system.worker_load WHERE busy_cores < cores') != [(0,)] and time.monotonic() < deadline:
            time.sleep(.2)
        answer = bob.outcome('SELECT sum(i) FROM small')
        assert endless.is_alive()
        expect_equal("bob's sum of 100 rows ends beside ann's job", answer, [(5050,)])


main(reproduce)
