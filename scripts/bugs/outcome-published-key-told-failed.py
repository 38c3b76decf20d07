# Open: rank 1.
"""Wrong answer: a keyed job that has been published gets a definite error when it is sent again, and so is doubled.

Promise: docs/guarantees.md, a key "has one outcome", and "Any other error: Failed or cancelled. Nothing was published, or ever will be.
The key keeps this outcome; use a new one."
Shown: each job is published, and is sent again under its key, as after a lost reply. The repeat gets a definite error, so the client
does what the guarantees say, and uses a new key. The rows are then there twice.
1. The repeat of a COPY runs into its statement_timeout, or is cancelled, while its rows are still arriving: 57014.
2. The repeat of an INSERT with a parameter comes through asyncpg, which asks for a Describe first. Its source table is
   being rebuilt just then: 42P01.
Cause (confirmed): coordinator/.../lifecycle/JobService.java, receive, records a failure of the input without the key, and never asks what
has become of that key. session/ClientSession.java, describe and requestFor, call recordFailure, which ignores that the key has
another outcome, and then throw their own error.
Fix: before a keyed statement gets a definite error, make that error the key's outcome. If the key has or may get another, answer with
that outcome or with 40003.
"""
import asyncio
import io
import re
import time

import asyncpg
import psycopg2

from _session import column, remembering_url
from harness import cluster, expect, main


class SlowInput(io.StringIO):
    def read(self, size=-1):
        time.sleep(2)
        return super().read(size)


def is_definite(state):
    return bool(state) and not re.match(r'08...|57P0.|40003|53000', state)


def copy(c, key, source, timeout=0):
    s = c.session()
    try:
        s.run(f'SET statement_timeout = {timeout}', f"SET job_key = '{key}'")
        s.connection.cursor().copy_expert('COPY t FROM STDIN', source)
    except psycopg2.Error as error:
        return error.pgcode


def insert(c, key):
    async def send():
        client = await asyncpg.connect(c.url())
        try:
            await client.execute(f"SET job_key = '{key}'")
            await client.execute('INSERT INTO t SELECT k FROM source WHERE k = $1', 1)
        except asyncpg.PostgresError as error:
            return error.sqlstate
        finally:
            await client.close()
    return asyncio.run(send())


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s = c.session()

        def check(what, state, under_new_key):
            if is_definite(state):
                under_new_key()
            rows = column(s, 'SELECT k FROM t')
            expect(what, rows == [1], f'the repeat of a published job got {state}, and under a new key the table became {rows}')

        s.run('CREATE TABLE t (k int)', 'CREATE TABLE source AS SELECT 1 AS k')
        assert copy(c, 'a', io.StringIO('1\n')) is None
        check('control: a plain repeat of a COPY', copy(c, 'a', io.StringIO('1\n')), lambda: copy(c, 'b', io.StringIO('1\n')))
        check('a repeat of a COPY that times out', copy(c, 'a', SlowInput('1\n'), 500), lambda: copy(c, 'c', io.StringIO('1\n')))

        s.run('TRUNCATE t')
        assert insert(c, 'd') is None
        s.run('DROP TABLE source')
        state = insert(c, 'd')
        s.run('CREATE TABLE source AS SELECT 1 AS k')
        check('a repeat whose Describe fails', state, lambda: insert(c, 'e'))


main(reproduce)
