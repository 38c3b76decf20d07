# Open: rank 3.
"""Lost data: with JDBC or asyncpg, a key that is set in a transaction without work stays on the connection, so a later write that is meant to have no key can be taken for a repeat and skipped.

Promise: docs/promises.md, P19.
Cause: a program that commits its SET and then sends its work has the same bytes, and relies on the repeat. See journal/bugs/outcome-committed-set-loses-key.md.
Until it is fixed: use SET LOCAL, or RESET job_key before a connection goes back to its pool.
"""
import asyncio

import asyncpg

from harness import cluster, expect_equal, main


async def count_twice(url: str, table: str, setting: str) -> None:
    connection = await asyncpg.connect(url)
    await connection.execute(f'CREATE TABLE {table} AS SELECT 0 AS n')
    acknowledged = 0
    for _ in range(2):
        async with connection.transaction():
            await connection.fetch(f"{setting} job_key = '{table}'")
        outcome, = await asyncio.gather(connection.execute(f'UPDATE {table} SET n = n + 1'), return_exceptions=True)
        acknowledged += isinstance(outcome, str)
    expect_equal(f'{table}: every acknowledged UPDATE counts', await connection.fetchval(f'TABLE {table}'), acknowledged)


def reproduce() -> None:
    with cluster() as c:
        asyncio.run(count_twice(c.url(), 'control', 'SET LOCAL'))
        asyncio.run(count_twice(c.url(), 'pooled', 'SET'))


main(reproduce)
