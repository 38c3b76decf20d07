# Open: rank 3.
"""Broken promise: a table can be dropped without CASCADE while another session's temporary view reads it, and that view then fails with 42P01.

Promise: P75, a view "stands in the way of a DROP without CASCADE". PostgreSQL refuses this DROP with 2BP01.
Cause: a DROP looks for dependent views only among those that its own session sees.
"""
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        dropper, viewer = c.session(), c.session()
        dropper.run('CREATE TABLE t AS SELECT 1 AS x')
        viewer.run('CREATE TEMPORARY VIEW v AS SELECT * FROM t')
        outcome = dropper.outcome('DROP TABLE t')
        expect('the DROP is refused', str(outcome).startswith('2BP01'), outcome)
        expect_equal('the view gives its answer', viewer.outcome('SELECT * FROM v'), [(1,)])


main(reproduce)
