"""Crash: many large statements at the same moment fill the heaps of the catalog's members.

Promise: docs/guarantees.md: "One statement does not take a node down".
Shown: one user sends a COMMENT of 3.9 MB in each of 40 sessions. Two of three members of 400 MB exited.
Cause: each request was judged alone, and a member holds each many times over.
Fix: large requests take turns, in the coordinator and in the member.
"""
import threading

from _overload import dead
from _store import wait_for
from harness import Session, cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalogs=3, workers=2, coordinator_memory='4g') as c:
        admin, nodes = c.session(), c.nodes()
        admin.run("CREATE USER mal PASSWORD 'pw-mal-123'", 'CREATE TABLE t AS SELECT 1 AS k')
        url, text = c.url(0, 'mal', 'pw-mal-123'), 'x' * 3_900_000
        senders = []
        for i in range(40):
            mal = Session(url)
            mal.run(f'CREATE TABLE m{i} (k int)')
            senders.append(threading.Thread(target=mal.outcome, args=(f"COMMENT ON TABLE m{i} IS '{text}'",), daemon=True))
        for sender in senders:
            sender.start()
        wait_for(lambda: dead(nodes) or not any(sender.is_alive() for sender in senders), 180)
        expect('every node outlives the statements', not dead(nodes), f'{dead(nodes)} died')
        if not dead(nodes):
            expect_equal('others can still write', admin.outcome('INSERT INTO t VALUES (2)'), None)


main(reproduce)
