# Open: rank 2.
"""Wrong answer: a cursor that a driver opens with Bind sees the changes that are made after it was opened.

Promise: docs/clients.md lists asyncpg's cursors, and says that a cursor's query runs as it is declared. In PostgreSQL a portal has the
rows of the moment of its Bind.
Shown: with asyncpg, `cursor = await connection.cursor('SELECT k FROM t')`, then `DELETE FROM t`, then `await cursor.fetch(10)`, in one
transaction. PostgreSQL returns the row, and so does DECLARE here. The portal returns nothing, so a program that drains a table in this
way loses its rows. Rows that another session inserts after the Bind are returned too.
Cause (confirmed): gateway/.../query/ExtendedQueryProtocol.java, bind, only stores the portal. StatementPortal.start runs the query at the
first Describe of the portal or Execute, and asyncpg sends neither until the first fetch.
Fix: start a bound query at its Bind, or at the latest at the Sync after it or before the session's next statement.
"""
import asyncio

import asyncpg

from harness import cluster, expect_equal, main


async def check(c):
    other, client = c.session(), await asyncpg.connect(c.url())
    keys = lambda rows: [row['k'] for row in rows]

    other.run('CREATE TABLE t AS SELECT 1 AS k')
    async with client.transaction():
        await client.execute('DECLARE c CURSOR FOR SELECT k FROM t')
        await client.execute('DELETE FROM t')
        expect_equal('control: a declared cursor keeps its rows', keys(await client.fetch('FETCH ALL FROM c')), [1])

    other.run('INSERT INTO t VALUES (1)')
    async with client.transaction():
        cursor = await client.cursor('SELECT k FROM t')
        await client.execute('DELETE FROM t')
        expect_equal('a portal keeps the rows that are deleted later', keys(await cursor.fetch(10)), [1])

    async with client.transaction():
        cursor = await client.cursor('SELECT k FROM t')
        other.run('INSERT INTO t VALUES (2)')
        expect_equal('a portal lacks the rows that are inserted later', keys(await cursor.fetch(10)), [])
    await client.close()


def reproduce():
    with cluster() as c:
        asyncio.run(check(c))


main(reproduce)
