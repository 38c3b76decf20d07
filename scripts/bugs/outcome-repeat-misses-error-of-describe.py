# Open: rank 3.
"""Broken promise: with asyncpg, the repeat of a transaction that caught a missing table under a savepoint, and then created it, gets 40003 with "has been committed" in place of its first answers.

Promise: docs/job-keys.md, "its repeat gets that error again, at the same statement".
Cause: the error came from a Describe, which is recorded with no statement. See journal/bugs/outcome-repeat-misses-error-of-describe.md.
"""
import asyncio

import asyncpg

from harness import cluster, expect_equal, main


async def send(url: str, table: str, is_described: bool) -> list[str]:
    connection, told = await asyncpg.connect(url), []
    await connection.execute(f"SET job_key = '{table}'")
    await connection.execute('BEGIN; SAVEPOINT p')
    for sql in f'TABLE {table}', 'ROLLBACK TO p', f'CREATE TABLE {table} (k int)', 'COMMIT':
        try:
            await (connection.fetch if is_described else connection.execute)(sql)
        except asyncpg.PostgresError as error:
            told.append(error.sqlstate)
    await connection.close()
    return told


def reproduce() -> None:
    with cluster(workers=2) as c:
        for table, is_described in ('control', False), ('described', True):
            for sending in 'first', 'repeated':
                expect_equal(f'{table}: the {sending} sending', asyncio.run(send(c.url(), table, is_described)), ['42P01'])


main(reproduce)
