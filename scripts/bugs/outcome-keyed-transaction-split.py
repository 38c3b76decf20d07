# Open: rank 1.
"""Lost data: with a driver that sends BEGIN by itself, a job key cuts the transaction in two, and publishes its first write at once.

Promise: docs/guarantees.md, "A transaction is published whole or not at all", and docs/sql.md, a keyed job "never runs twice".
docs/schemas-and-transactions.md describes that in `BEGIN; SET job_key; INSERT` the key names only the INSERT. But psycopg2, psycopg,
SQLAlchemy and JDBC without autocommit send BEGIN before the SET, so this is what the natural code for a keyed transaction does.
Shown, with psycopg2's defaults:
1. SET job_key, DELETE, an INSERT that fails, rollback(). Others see the empty table before any COMMIT, and the rows are gone for good.
2. The same, but the client dies after the DELETE. Nobody gets any error, and the rows are gone.
3. SET job_key, executemany of three rows, commit(), and all of it again, as after a lost reply. Two of the rows are doubled.
4. In one message, as from `psql -c`, `SET job_key ...; DELETE ...; INSERT ...` is cut in the same way. Without the key it is atomic.
Cause (confirmed): coordinator/.../session/TransactionBlock.java, run: `standsAlone` publishes a keyed write at once if it is the
transaction's first, and the later writes then belong to a transaction without a key. For 4, ImplicitTransactionRule.appliesTo.
Fix: let a key that is set anywhere in a transaction name the whole of it. A lost connection then rolls back, and the client sends it
all again, as it must for the other two forms.
"""
import contextlib

import psycopg2

from _session import column, remembering_url
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s = c.session()

        def replace_rows(key, then):
            s.run('CREATE OR REPLACE TABLE t (k int NOT NULL)', 'INSERT INTO t VALUES (7)')
            with contextlib.closing(psycopg2.connect(c.url())) as connection, contextlib.suppress(psycopg2.Error):
                cursor = connection.cursor()
                if key:
                    cursor.execute('SET job_key = %s', (key,))
                cursor.execute('DELETE FROM t')
                then(connection)
            return column(s, 'SELECT k FROM t')

        def fail_and_roll_back(connection):
            with contextlib.suppress(psycopg2.IntegrityError):
                connection.cursor().execute('INSERT INTO t VALUES (NULL)')
            connection.rollback()

        expect_equal('control: without a key, a rollback keeps the rows', replace_rows(None, fail_and_roll_back), [7])
        expect_equal('with a key, a rollback keeps the rows', replace_rows('a', fail_and_roll_back), [7])
        expect_equal('with a key, a client that leaves before COMMIT keeps the rows', replace_rows('b', lambda _: None), [7])

        s.run('TRUNCATE t')
        for _ in range(2):
            with contextlib.closing(psycopg2.connect(c.url())) as connection, contextlib.suppress(psycopg2.Error):
                cursor = connection.cursor()
                cursor.execute("SET job_key = 'c'")
                cursor.executemany('INSERT INTO t VALUES (%s)', [(1,), (2,), (3,)])
                connection.commit()
        rows = column(s, 'SELECT k FROM t')
        expect('a keyed transaction that is sent twice is stored once, or refused', rows in ([1, 2, 3], []), rows)

        s.run('TRUNCATE t', 'INSERT INTO t VALUES (7)')
        s.outcome("SET job_key = 'd'; DELETE FROM t; INSERT INTO t VALUES (NULL)")
        expect_equal('with a key, a message that fails keeps the rows', column(s, 'SELECT k FROM t'), [7])


main(reproduce)
