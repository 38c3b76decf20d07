# Open: rank 1.
"""Crash: about ten COMMENT statements from an ordinary user kill every member of the catalog.

Promise: docs/guarantees.md, "One statement does not take a node down", and the brief: under overload, jobs queue or are refused.
Shown: a user comments on her own tables with 12 MB of text each. Members of 400 MB run out of heap at the eighth to tenth.
    A DEFAULT, a column's name and a range bound of 12 MB are accepted too, and so is any number of views of 1 MB.
Cause: nothing bounds the size of one piece of metadata, a user's share of it, or its sum. Every member applies the same log, so all die together.
Fix: bound each piece, and let the state machine account for its metadata and refuse growth beyond a limit that all members agree on.
    Dropping must still work at the limit.
"""
import os
from _overload import dead
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalogs=3) as c:
        admin = c.session()
        admin.run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)', "CREATE USER ann PASSWORD 'pw-ann-123'")
        nodes, ann = c.nodes(), c.session(0, 'ann', 'pw-ann-123')
        expect_equal('a short comment', ann.outcome("CREATE TABLE small (k int); COMMENT ON TABLE small IS 'short'"), None)
        for i in range(30):
            ann.outcome(f'CREATE TABLE c{i} (k int)')
            ann.outcome(f"COMMENT ON TABLE c{i} IS '{os.urandom(6_000_000).hex()}'")
            if dead(nodes):
                break
        expect('every node outlives large comments', not dead(nodes), f'{dead(nodes)} died at comment {i + 1}')
        if dead(nodes):
            return
        for i in range(400):
            if ann.outcome(f"CREATE VIEW v{i} AS SELECT '{os.urandom(450_000).hex()}' AS a") or dead(nodes):
                break
        expect('every node outlives many large views', not dead(nodes), f'{dead(nodes)} died at view {i + 1}')
        expect_equal('the cluster still answers', admin.outcome('SELECT k FROM t'), [(1,)])


main(reproduce)
