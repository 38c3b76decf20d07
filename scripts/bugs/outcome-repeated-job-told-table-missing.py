# Open: rank 1.
"""Wrong answer: a keyed job with parameters that was published is told that it failed when it is sent again, and so runs twice.

Promise: P21 and P22 of PROMISES.md. INTERFACE.md: sent again under its key, a job "waits for or returns the first outcome and never runs
twice". docs/guarantees.md, "Any other error: Nothing was published, or ever will be. The key keeps this outcome; use a new one."
Shown: `INSERT INTO t SELECT ... FROM staging WHERE i < $1` is published under a key, outside any transaction. Then staging goes away, here
because it was a temporary table of the connection that was lost. The repeat gets 42P01 from psycopg 3 and from asyncpg, so the client
builds staging again and uses a new key. Without parameters the same repeat gets the first outcome.
Cause (confirmed): coordinator/.../session/ClientSession.java, describe, binds the statement before it is submitted. It passes the error to
JobService.recordFailure, which learns from the catalog that the key has another job, drops that answer, and lets the error go to the
client. ClientSession.requestFor and parse report errors in the same way. outcome-committed-key-told-failed.py shows the same
gap within keyed transactions; this one needs no transaction.
Fix: no error may reach the client under a key before the key has been looked up. If the key has a job, answer with its outcome (Describe
can give the parameters as text), or at least with 40003.
"""
import asyncio
import re

import asyncpg
import psycopg

from harness import cluster, expect, expect_equal, main

STAGE = 'CREATE TEMPORARY TABLE staging AS SELECT i FROM generate_series(1, 5) g(i)'


def by_psycopg(url, statements, sql, *parameters):
    with psycopg.connect(url, autocommit=True) as connection:
        for statement in statements:
            connection.execute(statement)
        connection.execute(sql.replace('$1', '%s'), parameters or None)


def by_asyncpg(url, statements, sql, *parameters):
    async def send():
        connection = await asyncpg.connect(url)
        try:
            for statement in statements:
                await connection.execute(statement)
            await connection.execute(sql, *parameters)
        finally:
            await connection.close()
    asyncio.run(send())


def reproduce():
    with cluster() as c:
        s, url = c.session(), c.url()
        for what, table, send, bound, parameters in (('control, without parameters', 'a', by_psycopg, '10', []),
                                                     ('psycopg 3', 'b', by_psycopg, '$1', [10]), ('asyncpg', 'c', by_asyncpg, '$1', [10])):
            s.run(f'CREATE TABLE {table} (i int)')
            insert = f'INSERT INTO {table} SELECT i FROM staging WHERE i < {bound}'
            send(url, [STAGE, f"SET job_key = '{table}'"], insert, *parameters)
            try:
                send(url, [f"SET job_key = '{table}'"], insert, *parameters)
                error = None
            except (psycopg.Error, asyncpg.PostgresError) as failure:
                error = f'{failure.sqlstate}: {str(failure).splitlines()[0]}'
            is_definite = error is not None and not re.match('08|57P0|40003', error)
            expect(f'{what}: the repeat is not told that nothing was published', not is_definite, error)
            if is_definite:
                send(url, [STAGE, f"SET job_key = '{table} again'"], insert, *parameters)
            expect_equal(f'{what}: a client that follows the guarantees has each row once', s.rows(f'SELECT count(*) FROM {table}'), [(5,)])


main(reproduce)
