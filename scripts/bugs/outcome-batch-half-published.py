# Open: rank 1.
"""Lost data: a batch of the extended protocol that fails is left half published, although its client gets a definite error.

Promise: docs/guarantees.md, "Any other error: Failed or cancelled. Nothing was published", and the brief, "Partial output is never
visible". In PostgreSQL all that comes before one Sync is one transaction, and drivers rely on it: asyncpg documents executemany as
atomic, and pgJDBC sends a text of several statements, and a batch, in that way. docs/schemas-and-transactions.md mentions that each
statement is published by itself, but the client cannot tell how far its batch got.
Shown: asyncpg's executemany of three rows, of which the third is bad, raises an error and leaves two rows. The corrected batch is sent
again, and these are doubled. A pipeline of DELETE and a failing INSERT, which is what pgJDBC makes of execute("DELETE ...; INSERT ..."),
leaves the table empty. Under a job key only a batch's first row is protected, so sending it again doubles the others.
Cause (confirmed): gateway/.../query/ClientMessageLoop.java and ExtendedQueryProtocol.java run each Execute by itself. Only the simple
protocol goes through coordinator/.../session/MessageRunner.java.
Fix: make the Executes before a Sync one implicit transaction, which the Sync commits and which a key that was set before it names. The
messages that are already queued show whether a write is the last before its Sync, so a single statement need not pay for that.
"""
import asyncio
import contextlib

import asyncpg
import psycopg

from _session import column
from harness import cluster, expect, expect_equal, main


async def with_asyncpg(c, s):
    client = await asyncpg.connect(c.url())
    s.run('CREATE TABLE t (k int NOT NULL)', 'CREATE TABLE keyed (k int)')
    with contextlib.suppress(asyncpg.NotNullViolationError):
        await client.executemany('INSERT INTO t VALUES ($1)', [(1,), (2,), (None,)])
    expect_equal('an executemany that fails leaves no rows', column(s, 'SELECT k FROM t'), [])
    for _ in range(2):
        await client.execute("SET job_key = 'batch'")
        with contextlib.suppress(asyncpg.PostgresError):
            await client.executemany('INSERT INTO keyed VALUES ($1)', [(1,), (2,), (3,)])
    rows = column(s, 'SELECT k FROM keyed')
    expect('an executemany that is sent twice under one key is stored once, or refused', rows in ([1, 2, 3], []), rows)
    await client.close()


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE totals AS SELECT 1 AS k')
        s.outcome('DELETE FROM totals; INSERT INTO totals VALUES (1 / 0)')
        expect_equal('control: in the simple protocol the pair is atomic', column(s, 'SELECT k FROM totals'), [1])
        with psycopg.connect(c.url(), autocommit=True) as client, contextlib.suppress(psycopg.DataError), client.pipeline():
            client.execute('DELETE FROM totals')
            client.execute('INSERT INTO totals VALUES (1 / 0)')
        expect_equal('before one Sync the pair is atomic', column(s, 'SELECT k FROM totals'), [1])
        asyncio.run(with_asyncpg(c, s))


main(reproduce)
