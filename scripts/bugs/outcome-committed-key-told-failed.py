# Open: rank 1.
"""Wrong answer: a keyed transaction that was committed gets a definite error when it is sent again, and so is doubled.

Promise: docs/schemas-and-transactions.md, "If the outcome of a keyed transaction is unknown, send all of it again. If the key has
been committed, the writes are acknowledged with 0 rows without running, and COMMIT returns the first outcome." docs/guarantees.md,
"Any other error: Nothing was published, or ever will be. The key keeps this outcome; use a new one."
Shown: each transaction is committed, and is sent again on a new connection, as after a lost reply. The repeat gets a definite error,
so the client does what the guarantees say, and sends it under a new key. The rows are then there twice.
1. It fills a temporary table, counts its rows, and inserts them. In the repeat the CREATE is skipped, and the SELECT gets 42P01.
2. The same without any SELECT, through asyncpg. Its Describe of `INSERT INTO stage VALUES ($1)` gets 42P01.
3. It reads a staging table, and drops it.
4. `BEGIN; INSERT; SET job_key; SELECT; COMMIT`, the third form in the documents. The SELECT takes the key, so the COMMIT has none.
   The repeat's SELECT gets 0A000, "send it under a new key".
Cause (confirmed): coordinator/.../session/TransactionBlock.java, run, hides an error of a repeat only if the statement is a private
write, although the statements that read depend on the writes that were skipped. ClientSession.describe does not know of repeats at all.
For 4, ClientSession.requestFor gives the key to the next job, and run adopts it only if that job writes.
Fix: run a repeat for real in a workspace that is thrown away, or answer its errors with a state which says that the key has been
committed. Once a transaction has written, a key must name the transaction, whichever statement comes next.
"""
import asyncio
import re

import asyncpg

from _session import column, remembering_url, transaction
from harness import cluster, expect, main


def is_definite(error):
    """Whether a client must take an error to mean that nothing was published. One that says the opposite in words does not count."""
    return bool(error) and not re.match(r'08...|57P0.|40003|53000', error) and not re.search(r'(was|been|already) committed', error)


def through_psycopg2(*statements):
    return lambda c, key: transaction(c.session(), *[sql.replace('KEY', f"'{key}'") for sql in statements])


def through_asyncpg(c, key):
    async def send():
        client = await asyncpg.connect(c.url())
        try:
            await client.execute(f"SET job_key = '{key}'")
            async with client.transaction():
                await client.execute('CREATE TEMPORARY TABLE stage (k int)')
                await client.execute('INSERT INTO stage VALUES ($1)', 1)
                await client.execute('INSERT INTO t SELECT * FROM stage')
        except asyncpg.PostgresError as error:
            return f'{error.sqlstate}: {error}'
        finally:
            await client.close()
    return asyncio.run(send())


CASES = {
    'control: two writes': through_psycopg2('SET job_key = KEY', 'BEGIN', 'DELETE FROM t WHERE k = 0', 'INSERT INTO t VALUES (1)', 'COMMIT'),
    'a temporary table that is counted': through_psycopg2(
        'SET job_key = KEY', 'BEGIN', 'CREATE TEMPORARY TABLE stage AS SELECT 1 AS k', 'SELECT count(*) FROM stage',
        'INSERT INTO t SELECT * FROM stage', 'COMMIT'),
    'a temporary table and a parameter': through_asyncpg,
    'a staging table that is read and dropped': through_psycopg2(
        'SET job_key = KEY', 'BEGIN', 'SELECT count(*) FROM incoming', 'INSERT INTO t SELECT * FROM incoming', 'DROP TABLE incoming', 'COMMIT'),
    'a key that is followed by a query': through_psycopg2(
        'BEGIN', 'INSERT INTO t VALUES (1)', 'SET job_key = KEY', 'SELECT count(*) FROM t', 'COMMIT'),
}


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s = c.session()
        for number, (what, send) in enumerate(CASES.items()):
            s.run('CREATE OR REPLACE TABLE t (k int)', 'CREATE OR REPLACE TABLE incoming AS SELECT 1 AS k')
            assert send(c, f'first {number}') is None
            error = send(c, f'first {number}')
            if is_definite(error):
                send(c, f'second {number}')
            rows = column(s, 'SELECT k FROM t')
            expect(what, rows == [1] and not is_definite(error), f'the repeat of a committed transaction got {error!r}; the table has {rows}')


main(reproduce)
