# Open: rank 3.
"""Broken promise: of two sendings of a keyed transaction that stages its rows in a temporary table, the later gets 40003 and not the first outcome, with no fault.

Promise: P22 and P73 of docs/promises.md: a job that is sent again "waits for or returns its first outcome", and "COMMIT returns the first outcome".
Shown: both sendings create a temporary table, insert from it and drop it, so that the later has nothing left to lose. The promise check's seed 301 met it.
Cause (read from the code): requireNotOvertaken fails every overtaken sending that has written a temporary table, whether or not one is left.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        first, second = c.session(), c.session()
        first.run('CREATE TABLE t (k int)')
        for session in first, second:
            session.run("SET job_key = 'k'", 'BEGIN', 'CREATE TEMPORARY TABLE staging AS SELECT 1 AS k', 'INSERT INTO t SELECT * FROM staging', 'DROP TABLE staging')
        expect_equal('control: the first COMMIT succeeds', first.outcome('COMMIT'), None)
        expect_equal('the second COMMIT returns the first outcome', second.outcome('COMMIT'), None)
        expect_equal('control: the row is there once', first.rows('SELECT k FROM t'), [(1,)])


main(reproduce)
