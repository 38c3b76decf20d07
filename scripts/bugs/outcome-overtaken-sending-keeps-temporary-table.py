# Open: rank 3.
"""Broken promise: of two sendings of a keyed transaction that overlap and keep a temporary table, the later gets 40003 once in place of the first outcome.

Promise: docs/guarantees.md, a job that is sent again under its key waits for or returns its first outcome.
Cause: its workspace has writes that must be kept and writes that must not, and a temporary table may have copied the latter.
See journal/bugs/outcome-overtaken-sending-told-unknown.md. Sent once more, it succeeds and has its table.
"""
from _session import column
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        first, later = c.session(), c.session()
        first.run('CREATE TABLE t (k int)')
        for session in first, later:
            session.run("SET job_key = 'k'", 'BEGIN', 'CREATE TEMP TABLE stage AS SELECT 1 AS k', 'INSERT INTO t TABLE stage')
        first.run('COMMIT')
        expect_equal('the later sending gets the first outcome', later.outcome('COMMIT'), None)
        expect_equal('it has its temporary table', column(later, 'TABLE stage'), [1])
        expect_equal('control: the row is there once', column(later, 'TABLE t'), [1])


main(reproduce)
