"""Under autocommit, the repeat of a keyed batch stored rows twice, or skipped the write that followed it, depending on where its driver had cut it.

Promise: docs/job-keys.md, "The work is published once"; P19, "Success means published".
Cause: KeyedBatch guessed a batch's end from a table of drivers' page sizes.
See journal/declared-batches.md.
"""
import asyncio
import random
from collections.abc import Callable
from contextlib import closing
from functools import partial

import asyncpg
import psycopg
import psycopg2
from psycopg2.extras import execute_batch, execute_values

from harness import Cluster, cluster, expect, expect_equal, main

Rows = list[tuple[int]]
Sender = Callable[[str, str, Rows], None]
INSERT = 'INSERT INTO t VALUES (%s)'


def by_psycopg2(load: Callable, url: str, start: str, rows: Rows) -> None:
    with closing(psycopg2.connect(url)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(start)
        load(cursor, argslist=rows)


def by_psycopg(page: int, url: str, start: str, rows: Rows) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(start)
        for first in range(0, len(rows), page):
            connection.cursor().executemany(INSERT, rows[first:first + page])


def by_asyncpg(page: int, url: str, start: str, rows: Rows) -> None:
    async def send() -> None:
        connection = await asyncpg.connect(url)
        try:
            await connection.execute(start)
            for first in range(0, len(rows), page):
                await connection.executemany(INSERT % '$1', rows[first:first + page])
        finally:
            await connection.close()

    asyncio.run(send())


def senders() -> list[tuple[str, int, Sender]]:
    return [('a plain loop', 1, partial(by_psycopg2, lambda cursor, argslist: cursor.executemany(INSERT, argslist))),
            *(('execute_values', page, partial(by_psycopg2, partial(execute_values, sql='INSERT INTO t VALUES %s', page_size=page))) for page in (1, 100, 1000)),
            *(('execute_batch', page, partial(by_psycopg2, partial(execute_batch, sql=INSERT, page_size=page))) for page in (1, 100)),
            *((name, page, partial(send, page)) for name, send in (('psycopg', by_psycopg), ('asyncpg', by_asyncpg)) for page in (1, 100, 1000))]


def is_refused(send: Callable[[], None]) -> bool:
    try:
        send()
    except (psycopg2.Error, psycopg.Error, asyncpg.PostgresError) as error:
        if 'job_key_scope = batch' in str(error) and 'RESET job_key' in str(error):
            return True
        raise
    return False


def check(c: Cluster, what: str, page: int, sender: Sender) -> None:
    s, rows, cut = c.session(), [(k,) for k in range(2 * page + 1)], random.randint(1, 2) * page
    counts = partial(s.rows, 'SELECT count(*), count(DISTINCT k) FROM t')
    undeclared = partial(sender, c.url(), f"SET job_key = '{what}'")
    declared = partial(sender, c.url(), f"SET job_key_scope = batch; SET job_key = '{what}'")
    s.run('CREATE OR REPLACE TABLE t (k int)')
    random.choice([undeclared, declared])(rows[:cut])
    stored = cut if is_refused(partial(undeclared, rows)) else len(rows)
    expect_equal(f'{what}, cut after {cut}: undeclared, each row is stored once, or refused', counts(), [(stored, stored)])
    declared(rows)
    expect_equal(f'{what}: declared, each row is stored once', counts(), [(len(rows), len(rows))])
    expect(f'{what}: the write after a whole page is not skipped in silence', is_refused(partial(undeclared, rows[:page + 1])))
    expect_equal(f'{what}: it is not stored twice', counts(), [(len(rows), len(rows))])


def reproduce() -> None:
    with cluster(workers=2) as c:
        for name, page, sender in senders():
            check(c, f'{name} with pages of {page}', page, sender)


main(reproduce)
