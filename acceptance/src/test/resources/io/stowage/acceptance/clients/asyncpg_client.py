"""asyncpg with its defaults: a pool, arrays, whose types it looks up with a recursive query, and cursors."""
import asyncio
import datetime
import decimal
import sys
import uuid

import asyncpg


async def main():
    async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:
        count = "SELECT count(*) FROM parcels WHERE "
        assert await pool.fetchval(count + "id = ANY($1)", [1, 2, None]) == 2
        assert await pool.fetchval(count + "id <> ALL($1::int[])", [1, 2]) == 4998
        assert await pool.fetchval(count + "id = ANY($1)", []) == 0
        assert await pool.fetchval(count + "depot = ANY($1) AND day = ANY($2)", ["d1"], [datetime.date(2024, 1, 2)]) == 50
        assert await pool.fetchval(count + "fee = ANY($1)", [decimal.Decimal("0.25")]) == 1

        # A float is sent with all the digits of its exact value.
        assert await pool.fetchval("SELECT round($1::numeric, 24)", 0.1) == decimal.Decimal("0.100000000000000005551115")
        assert await pool.fetchval("SELECT 0.100000000000000005555::numeric(30,24) > $1", 0.1)
        assert await pool.fetchval("SELECT '0.5'::numeric(38,37) < $1", 1.19)

        scan = (datetime.datetime(2024, 2, 29, 0, 2, 3, tzinfo=datetime.timezone.utc), uuid.UUID(int=1), b"\x00\xff")
        query = "SELECT at, label, image FROM scans WHERE at = ANY($1) AND label = ANY($2) AND image = ANY($3) AND weight = ANY($4)"
        assert tuple(await pool.fetchrow(query, *([value] for value in scan), [0.1])) == scan

        # The pool resets a connection as it takes it back.
        async with pool.acquire() as connection:
            await connection.execute("SET statement_timeout = '1h'")
        assert await pool.fetchval("SHOW statement_timeout") == "0"

        async with pool.acquire() as connection, connection.transaction():
            query = "SELECT id FROM parcels WHERE id > $1 ORDER BY id"
            assert [row["id"] async for row in connection.cursor(query, 4000)] == list(range(4001, 5001))
            cursor = await connection.cursor(query, 0)
            assert (await cursor.fetchrow())["id"] == 1
            assert await cursor.forward(10) == 10
            assert [row["id"] for row in await cursor.fetch(2)] == [12, 13]

        row = await pool.fetchrow("SELECT relkind, ARRAY[relnatts, NULL] AS counts FROM pg_class WHERE oid = $1::text::regclass", "parcels")
        assert tuple(row) == (b"r", [4, None])


asyncio.run(main())
