# Open: rank 3.
"""Broken promise: system.jobs says `done` of a write whose transaction was rolled back.

Promise: docs/promises.md, W8: a job is done only when its output has been published.
Shown: BEGIN, INSERT, ROLLBACK. The table is empty, and the INSERT is `done` like one that was committed.
Cause: a write's row is final when its statement returns, and nothing ties it to the end of its transaction.
Until it is fixed: look for the row of the COMMIT, by its key. See journal/bugs/outcome-rolled-back-write-stays-done.md.
"""
from _session import column
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)', 'BEGIN', 'INSERT INTO t VALUES (1)', 'COMMIT', 'BEGIN', 'INSERT INTO t VALUES (2)', 'ROLLBACK')
        states = dict(s.rows('SELECT sql_text, state FROM system.jobs'))
        assert column(s, 'TABLE t') == [1] and states['INSERT INTO t VALUES (1)'] == 'done', states
        expect('the write that was rolled back is not done', states['INSERT INTO t VALUES (2)'] != 'done', 'system.jobs says that it is')


main(reproduce)
