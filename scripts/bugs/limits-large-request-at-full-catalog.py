"""Crash: a catalog that is nearly full runs out of heap on one large statement, although it refuses that statement.

Promise: docs/guarantees.md: "One statement does not take a node down".
Shown: a user creates tables with a DEFAULT of 12 MB, and goes on after the first refusal. The leader, of 400 MB, exited within a few more.
Cause: a command is refused only when it is applied. Until then the leader holds it many times over, for its log and for each other member.
Fix: refuse, before it is decoded, a request that is too large for the heap that is left.
"""
from _overload import dead
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalogs=3) as c:
        admin, nodes = c.session(), c.nodes()
        admin.run("CREATE USER mal PASSWORD 'pw-mal-123'", 'CREATE TABLE t AS SELECT 1 AS k')
        mal, text = c.session(0, 'mal', 'pw-mal-123'), '\u20ac' * 4_000_000
        for i in range(24):
            mal.outcome(f"CREATE TABLE w{i} (u text DEFAULT '{i}{text}')")
            if dead(nodes):
                break
        expect('every node outlives the statements', not dead(nodes), f'{dead(nodes)} died at statement {i + 1}')
        if not dead(nodes):
            expect_equal('others can still write', admin.outcome('INSERT INTO t VALUES (2)'), None)


main(reproduce)
