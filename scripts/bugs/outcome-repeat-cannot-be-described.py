"""Broken promise: through asyncpg, a published job with parameters whose table is gone gets 40003 "has been committed", and never its first outcome.

Promise: docs/sql.md, a job that is sent again under its key "waits for or returns its first outcome".
Cause: the driver asks for the parameters' types first. They are inferred from the table, and the catalog does not keep them with the key.
"""
import asyncio

import asyncpg

from harness import cluster, expect_equal, main


async def send(url):
    client = await asyncpg.connect(url)
    try:
        await client.execute("SET job_key = 'k'")
        return await client.execute('INSERT INTO t SELECT * FROM source WHERE k = $1', 1)
    except asyncpg.PostgresError as error:
        return f'{error.sqlstate}: {error}'
    finally:
        await client.close()


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)', 'CREATE TABLE source AS SELECT 1 AS k')
        assert asyncio.run(send(c.url())) == 'INSERT 0 1'
        s.run('DROP TABLE source')
        expect_equal('the repeat gets the first outcome', asyncio.run(send(c.url())), 'INSERT 0 1')


main(reproduce)
