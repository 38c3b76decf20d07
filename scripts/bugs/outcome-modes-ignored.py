# Open: rank 1.
"""Wrong answer: READ ONLY, REPEATABLE READ and SERIALIZABLE are accepted and ignored, and now() moves within a transaction.

Promise: docs/sql.md, "a query means what it means in PostgreSQL". The documents mention these differences, but the client is told
nothing, and SHOW even confirms what it asked for.
Shown:
1. DELETE succeeds and is committed after BEGIN READ ONLY, SET TRANSACTION READ ONLY, SET SESSION CHARACTERISTICS and
   default_transaction_read_only = on. These are what JDBC's setReadOnly and psycopg2's readonly=True send. PostgreSQL answers 25006.
2. Under REPEATABLE READ and SERIALIZABLE, a transaction copies a table to an archive and then deletes its rows. A row that another
   session inserts in between is deleted without being archived. PostgreSQL keeps it, which is why one asks for that level.
3. A transaction archives and then deletes the rows `WHERE due < now()`. A row that falls due in between is deleted without being
   archived. In PostgreSQL now() is the time of the transaction's start, at every level.
4. idle_in_transaction_session_timeout ends nothing.
Cause (confirmed): sql/.../statement/SessionStatementParser.java, skippingModes, throws the modes away, and
coordinator/.../session/SettingDefinition.java stores settings that nothing reads. lifecycle/JobService.java takes Instant.now() for each job.
Fix: enforce READ ONLY. Provide the higher levels, or refuse them with 0A000, or fail with 40001 when a table that the transaction has
read has changed. Give all the statements of a transaction one time. Enforce or refuse the timeout.
"""
import time

from _session import column, failed, remembering_url, transaction
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        remembering_url(c)
        other = c.session()

        def fresh():
            other.run('CREATE OR REPLACE TABLE t AS SELECT 1 AS k', 'CREATE OR REPLACE TABLE archive (k int)')
            return c.session()

        transaction(fresh(), 'BEGIN READ WRITE', 'DELETE FROM t', 'COMMIT')
        expect_equal('control: READ WRITE deletes', column(other, 'SELECT k FROM t'), [])
        for start in (['BEGIN READ ONLY'], ['BEGIN', 'SET TRANSACTION READ ONLY'],
                      ['SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY', 'BEGIN'], ['SET default_transaction_read_only = on', 'BEGIN']):
            transaction(fresh(), *start, 'DELETE FROM t', 'COMMIT')
            expect_equal(f'nothing is deleted after {"; ".join(start)}', column(other, 'SELECT k FROM t'), [1])

        everywhere = 'SELECT k FROM t UNION ALL SELECT k FROM archive'
        for level in ('REPEATABLE READ', 'SERIALIZABLE'):
            s = fresh()
            refused = transaction(s, f'BEGIN ISOLATION LEVEL {level}', 'INSERT INTO archive SELECT * FROM t')
            other.run('INSERT INTO t VALUES (2)')
            if not refused:
                transaction(s, 'DELETE FROM t', 'COMMIT')
            expect_equal(f'{level} loses no row', column(other, everywhere), [1, 2])

        s = fresh()
        s.run('BEGIN', 'SELECT count(*) FROM archive')
        other.run("CREATE OR REPLACE TABLE t AS SELECT 1 AS k, now() + interval '3 seconds' AS due")
        s.run('INSERT INTO archive SELECT k FROM t WHERE due < now()')
        time.sleep(3)
        s.run('DELETE FROM t WHERE due < now()', 'COMMIT')
        expect_equal('two statements with now() in one transaction lose no row', column(other, everywhere), [1])

        s = fresh()
        refused = transaction(s, "SET idle_in_transaction_session_timeout = '200ms'", 'BEGIN', 'DELETE FROM t')
        time.sleep(2)
        expect('a transaction that was idle for too long cannot be committed', refused or failed(s.outcome('COMMIT')), 'it was committed')


main(reproduce)
