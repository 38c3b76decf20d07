"""Lost data: after a nested block or a batch has failed halfway and the program has caught that, its commit returns normally and stores nothing, where PostgreSQL stores the rest.

P7, P19 and P240. ROLLBACK TO over a write that has succeeded is refused, as the manual says. But drivers send that statement by themselves and do not raise
its error: psycopg 3 in a nested `transaction()`, psqlODBC with its default settings, and pgJDBC with autosave=always. The program sees only the
duplicate key that it expects, and a commit without an error. All the earlier writes of the transaction are gone.

The cause: the refusal leaves the transaction FAILED, and ClientSession.dispatch answers a COMMIT in that state with the tag ROLLBACK, which drivers do not
look at. That suits only a failure that PostgreSQL has too. After a refused ROLLBACK TO, the COMMIT must be an error.
"""
import contextlib
from urllib.parse import urlparse

import psycopg
import pyodbc

from harness import Session, cluster, expect, main, postgres


def nested_block(url, _, ids):
    with psycopg.connect(url, autocommit=True) as connection, connection.transaction():
        connection.execute('INSERT INTO t VALUES (1)')
        with contextlib.suppress(psycopg.errors.UniqueViolation), connection.transaction():
            for one in ids:
                connection.execute('INSERT INTO t VALUES (%s)', [one])


def odbc_statements(_, source, ids):
    with contextlib.closing(pyodbc.connect('Driver={PostgreSQL Unicode};' + source)) as connection:
        connection.execute('INSERT INTO t VALUES (1)')
        with contextlib.suppress(pyodbc.IntegrityError):
            connection.execute('; '.join(f'INSERT INTO t VALUES ({one})' for one in ids))
        connection.commit()


def check(server, url, source):
    s = Session(url)
    s.run('CREATE TABLE t (id int PRIMARY KEY)')
    for program in nested_block, odbc_statements:
        for what, ids in ('control, it fails at once', [1]), ('it fails halfway', [2, 1]):
            s.run('TRUNCATE t')
            try:
                program(url, source, ids)
                wanted = [(1,)]
            except (psycopg.Error, pyodbc.Error):
                wanted = []
            rows = s.rows('SELECT id FROM t')
            expect(f'{server}, {program.__name__}, {what}: told {"success" if wanted else "an error"}', rows == wanted, f'the table has {rows}')


def reproduce():
    with postgres() as url:
        check('control, PostgreSQL', url, f'Server={url.split()[0].removeprefix("host=")};Database=postgres;Uid=postgres')
    with cluster() as c:
        url = urlparse(c.url())
        check('Stowage', url.geturl(), f'Server=127.0.0.1;Port={url.port};Database=stowage;Uid=admin;Pwd={url.password}')


main(reproduce)
