"""Crash: a leader with more memory than a follower accepts tables until that one runs out of heap.

Promise: docs/guarantees.md: "One statement does not take a node down".
Shown: two members have a heap of 3 GB, and one of them leads. The third has 400 MB. A user creates tables with a DEFAULT of 3 MB each.
Cause: the catalog's capacity came from the heap of the leader alone.
Fix: take the smallest heap of all members.
"""
import os
from unittest import mock

from _overload import dead
from _raft import kill, leader, make_leader, start, wait_for
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalogs=3, workers=2) as c:
        admin = c.session()

        def restart(name, **environment):
            kill(c, name)
            admin.run(f"CREATE USER {name.replace('-', '_')} PASSWORD 'pw-mal-123'")
            with mock.patch.dict(os.environ, **environment):
                start(c, name)
            assert wait_for(lambda: admin.outcome("SELECT count(*) FROM system.nodes WHERE role = 'catalog' AND state = 'up'") == [(3,)], 120)
        restart('catalog-0', _JAVA_OPTIONS='-Xmx3g')
        restart('catalog-1', _JAVA_OPTIONS='-Xmx3g')
        if wait_for(lambda: leader(c), 20) == 'catalog-2':
            make_leader(c, 'catalog-0', lambda: admin.outcome('DROP TABLE IF EXISTS nothing'))
        nodes, mal, text = c.nodes('catalog'), c.session(0, 'catalog_0', 'pw-mal-123'), '\u20ac' * 1_000_000
        for i in range(200):
            error = mal.outcome(f"CREATE TABLE w{i} (u text DEFAULT '{i}{text}')")
            if error or dead(nodes):
                break
        expect('every member outlives the statements', not dead(nodes), f'{dead(nodes)} died at statement {i + 1}')
        expect_equal('the catalog refuses what its smallest member cannot hold', error and error[:5], '53400')


main(reproduce)
