"""Crash: a few dozen sessions that leave a query's result unread fill a coordinator's heap.

Promise: docs/security.md: what a user's sessions hold is limited.
Shown: a table has a DEFAULT of 6 MB. Each session sends a simple query of it with a long result, and reads nothing. A coordinator of 500 MB exited at the 36th.
Cause: an open result keeps its tables' definitions and lists of files, and only cursors and named portals were charged for them.
Fix: charge every result. Read a short one to its end first, so that it keeps no table.
"""
import select

import psycopg2
import psycopg2.extras

from _overload import dead
from harness import cluster, expect, expect_equal, main


def leave_unread(url, sql):
    """Returns once the answer has begun to arrive."""
    connection = psycopg2.connect(url, async_=True)
    psycopg2.extras.wait_select(connection)
    cursor = connection.cursor()
    cursor.execute(sql)
    select.select([connection], [], [], 60)
    return cursor


def reproduce():
    with cluster(workers=2, coordinator_memory='500m') as c:
        nodes = c.nodes('coordinator')
        c.session().run("CREATE USER mal PASSWORD 'pw-mal-123'")
        url, mal, text = c.url(0, 'mal', 'pw-mal-123'), c.session(0, 'mal', 'pw-mal-123'), '\u20ac' * 2_000_000
        mal.run(f"CREATE TABLE t (k int, u text DEFAULT '{text}')", "INSERT INTO t VALUES (1, '')")
        unread = []
        while len(unread) < 45 and not dead(nodes):
            try:
                unread.append(leave_unread(url, "SELECT k, repeat('x', 1000) || g FROM t, generate_series(1, 12000) g (g)"))
            except psycopg2.OperationalError:
                break
        expect('the coordinator outlives them', len(unread) == 45 and not dead(nodes), f'it died at {len(unread)}')
        expect_equal('a short result of the same table is not refused meanwhile', mal.outcome('SELECT count(*) FROM t'), [(1,)])
        psycopg2.extras.wait_select(unread[0].connection)
        expect_equal('the first result can still be read', unread[0].rowcount, 12000)


main(reproduce)
