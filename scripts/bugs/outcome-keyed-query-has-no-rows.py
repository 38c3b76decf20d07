# Open: rank 3.
"""Broken promise: a query that is sent again under its key gets 0A000, and not the rows of its first outcome.

Promise: P22 and W7: a job that is sent again under its key "waits for or returns the first outcome".
Cause: a result lives on the workers only until its client has read it or left.
Until it is fixed: send the query under a new key, or store its rows with a keyed CREATE TABLE ... AS.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT 1 AS x', "SET job_key = 'k'")
        assert s.rows('SELECT sum(x) FROM t') == [(1,)]
        s.run('INSERT INTO t VALUES (2)', "SET job_key = 'k'")
        expect_equal('the repeat returns the first outcome', s.outcome('SELECT sum(x) FROM t'), [(1,)])


main(reproduce)
