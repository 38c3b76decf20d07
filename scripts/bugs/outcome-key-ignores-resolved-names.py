# Open: rank 2.
"""Wrong answer: a write under a used key is acknowledged and dropped if the same text, under the same search path, has come to mean another table.

Promise: docs/sql.md, another statement under a used key is an error (22023).
Cause: ClientSession.contextOf covers the search path, and not what each name meant, because a first sending may itself change that.
"""
from _session import column, failed, transaction
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        write = "SET job_key = 'hidden'; INSERT INTO t VALUES (1)"
        s.run('CREATE TABLE t (k int)', 'CREATE SCHEMA mine', 'SET search_path = mine, public', write, 'CREATE TABLE mine.t (k int)')
        outcome = s.outcome(write)
        expect('a table that now hides the first gets the row, or the write is refused', failed(outcome) or column(s, 'TABLE mine.t') == [1], 'it was dropped')

        s = c.session()
        s.run('CREATE TABLE stage (k int)')
        work = ["SET job_key = 'temporary'", 'BEGIN', 'INSERT INTO stage VALUES (1)', 'INSERT INTO t VALUES (2)', 'COMMIT']
        assert transaction(c.session(), 'CREATE TEMPORARY TABLE stage (k int)', *work) is None
        error = transaction(s, *work)
        expect('a published table gets the row that a temporary one got before, or it is refused', error or column(s, 'TABLE stage') == [1], 'it was dropped')


main(reproduce)
