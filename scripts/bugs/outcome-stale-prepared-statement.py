# Open: rank 1.
"""Wrong answer: after its table changes, a prepared statement returns values under other columns' names, and stores garbage.

Promise: docs/sql.md, "a query means what it means in PostgreSQL", and docs/clients.md, which lists asyncpg and pgJDBC. Both prepare
and cache statements by themselves. PostgreSQL keeps a statement's parameter types for good, and answers "cached plan must not change
result type" if a result's names change, on which these drivers prepare it again.
Shown, with asyncpg's defaults on one connection:
1. `SELECT * FROM rates` runs, another session replaces the table with the columns in another order, and the query runs again.
   row['price'] is now the weight. No error is raised.
2. `INSERT INTO m VALUES ($1)` runs with a BIGINT column, the table is replaced by one with a DOUBLE column, and the statement runs
   again with 5. The table then holds 2.5e-323. From DOUBLE to BIGINT, 5.0 is stored as 4617315517961601024. A query with
   `WHERE x = $1` silently finds nothing.
Cause (confirmed): gateway/.../query/PreparedSqlStatement.java. requireAsAnnounced compares only the OIDs of the result's types, and not
the names. The method parameters infers the types again at every Bind, and decodes the client's bytes with those, although the client
encoded them for the types that Describe gave it.
Fix: keep the parameter types that were first described, and decode with those. Compare the names of a result as well as its types.
"""
import asyncio

import asyncpg

from harness import cluster, expect, expect_equal, main


async def attempt(call):
    try:
        return await call
    except asyncpg.PostgresError as error:
        return f'{error.sqlstate}: {error}'


async def check(c):
    other, client = c.session(), await asyncpg.connect(c.url())
    other.run('CREATE TABLE rates AS SELECT 100 AS price, 7 AS weight')
    expect_equal('control: the first run', dict(await client.fetchrow('SELECT * FROM rates')), {'price': 100, 'weight': 7})
    other.run('CREATE OR REPLACE TABLE rates AS SELECT 7 AS weight, 100 AS price')
    row = await attempt(client.fetchrow('SELECT * FROM rates'))
    expect('the values come under their own names, or the statement is refused',
           isinstance(row, str) or dict(row) == {'price': 100, 'weight': 7}, row)

    for table, old, new, value in [('m', 'bigint', 'double precision', 5), ('n', 'double precision', 'bigint', 5.0),
                                   ('o', 'integer', 'real', 5)]:
        insert, count = f'INSERT INTO {table} VALUES ($1)', f'SELECT count(*) FROM {table} WHERE x = $1'
        other.run(f'CREATE TABLE {table} (x {old})')
        await client.execute(insert, value)
        expect_equal(f'control: a parameter of {old}', await client.fetchval(count, value), 1)
        other.run(f'CREATE OR REPLACE TABLE {table} AS SELECT x::{new} AS x FROM {table}')
        found = await attempt(client.fetchval(count, value))
        expect(f'after the change to {new}, the query finds its row or is refused', found == 1 or isinstance(found, str), found)
        await attempt(client.execute(insert, value))
        stored = other.rows(f'SELECT x FROM {table}')
        expect(f'after the change to {new}, the INSERT stores 5 or is refused', set(stored) == {(5,)}, stored)
    await client.close()


def reproduce():
    with cluster() as c:
        asyncio.run(check(c))


main(reproduce)
