# Open: rank 3.
"""Lost data: if a repeat under a job key cannot fill a temporary table because the first sending dropped its source, the temporary views of that table go with it.
If a published table has the name of such a view, the session's later statements then read and write that table, with no error.

Promise: docs/schemas-and-transactions.md, such a table "is dropped so that it gives no wrong answer".
Cause (confirmed): TransactionWrites.skipTemporary keeps only the table's own name temporary.
Fix: have the DROP say which views it took, and keep their names too.
"""
from harness import cluster, expect, expect_equal, main


def send(c):
    session = c.session()
    session.run('CREATE TEMP TABLE base (k int)', 'CREATE TEMP VIEW stage AS TABLE base', "SET job_key = 'k'", 'BEGIN', 'INSERT INTO base TABLE source', 'DROP TABLE source', 'COMMIT')
    return session


def reproduce():
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE source AS SELECT 1 AS k', 'CREATE TABLE stage AS SELECT 77 AS k')
        expect_equal('the first sending fills its table', send(c).rows('TABLE stage'), [(1,)])
        repeat = send(c)
        read = repeat.outcome('TABLE stage')
        expect('the repeat reads its own rows, or gets an error', read == [(1,)] or isinstance(read, str), read)
        repeat.outcome('DELETE FROM stage')
        expect_equal('the published table is untouched', c.session().rows('TABLE stage'), [(77,)])


main(reproduce)
