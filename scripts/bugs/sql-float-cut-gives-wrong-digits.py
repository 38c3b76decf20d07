# Open: rank 3.
"""Wrong answer: a float from asyncpg that is cast to NUMERIC or computed with keeps only 20 digits of its exact value, so a result with more has wrong ones. Beside a NUMERIC of over 35 places it can fail with 22003.

Promise: docs/clients.md, asyncpg works with its default settings; an answer is PostgreSQL's, or an error.
Cause: LiteralTyping.cutFloat keeps more digits only for a longer operand, as in the comparison below, which holds.
The control sends the first 30 places of the same value as a Decimal. With `--postgres` it runs on PostgreSQL.
"""
import asyncio
import decimal
import sys

import asyncpg

from harness import cluster, expect, main, postgres

CASES = {'SELECT count(*) FROM t WHERE wide > $1': '1',
         'SELECT round($1::numeric, 24)': '0.100000000000000005551115'}


async def check(**where):
    connection = await asyncpg.connect(**where)
    await connection.execute('CREATE TABLE t (wide numeric(30,24)); INSERT INTO t VALUES (0.100000000000000005555)')

    async def answer(sql, value):
        try:
            return await connection.fetchval(sql, value)
        except asyncpg.NumericValueOutOfRangeError:
            return 'refused'

    for sql, wanted in CASES.items():
        control = await answer(sql, decimal.Decimal('0.100000000000000005551115123125'))
        assert control == decimal.Decimal(wanted), (sql, control)
        got = await answer(sql, 0.1)
        expect(sql, got in ('refused', decimal.Decimal(wanted)), f'got {got}, wanted {wanted}')
    got = await answer("SELECT '0.5'::numeric(38,37) < $1", 1.19)
    expect('a comparison with a number of 37 places', got is True, got)


def reproduce():
    if '--postgres' in sys.argv:
        with postgres() as url:
            asyncio.run(check(host=url.split()[0].removeprefix('host='), user='postgres'))
    else:
        with cluster(workers=2) as c:
            asyncio.run(check(dsn=c.url()))


main(reproduce)
