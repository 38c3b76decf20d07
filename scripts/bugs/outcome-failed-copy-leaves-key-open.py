# Open: rank 1.
"""Wrong answer: a keyed transaction is told that it failed for good, and its earlier sending is then committed all the same.

Promise: docs/guarantees.md, "Any other error: Nothing was published, or ever will be. The key keeps this outcome; use a new one."
Shown: the COMMIT of a keyed transaction is late, so the client sends the transaction again under its key. A statement of the repeat
meets statement_timeout, which is a definite error. The client does what the guarantees say, and sends the transaction under a new key.
Then the first COMMIT arrives. If the statement was an INSERT, that COMMIT is refused, as it should be. If it was a COPY FROM STDIN, or a
query that failed after its first rows, the COMMIT succeeds, and the rows are there twice.
Cause (confirmed): coordinator/.../session/TransactionBlock.java, run, calls settlesKey only for an error that is thrown before the reply
is returned. Errors of CopyInSink.write and finish, and of a ResultRowStream, reach only fail(), which records nothing under the key.
Errors of ClientSession.parse, describe and requestFor take the same way round, by the code.
Fix: settle the key wherever a keyed transaction becomes failed, before the error is sent, and not in run alone.
"""
import re
import time

import psycopg2

from _session import column, remembering_url
from harness import cluster, expect, main


class Input:
    """One line for a COPY, which ends after a pause."""

    def __init__(self, pause):
        self.lines, self.pause = ['1\n'], pause

    def read(self, _=None):
        if self.lines:
            return self.lines.pop()
        time.sleep(self.pause)
        return ''

    readline = read


def insert(session, troubled):
    session.run(f"SET statement_timeout = '{'1ms' if troubled else 0}'", 'INSERT INTO t SELECT min(k) FROM many')


def copy(session, troubled):
    session.run(f"SET statement_timeout = '{'1s' if troubled else 0}'")
    session.connection.cursor().copy_expert('COPY t FROM STDIN', Input(2 if troubled else 0))


def insert_and_read(session, troubled):
    session.run('INSERT INTO t VALUES (1)', f"SET statement_timeout = '{'2s' if troubled else 0}'", 'DECLARE c CURSOR FOR SELECT k FROM many', 'FETCH 1 FROM c')
    time.sleep(3 if troubled else 0)
    session.run('FETCH ALL FROM c', 'CLOSE c')


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s = c.session()
        s.run('CREATE TABLE many AS SELECT k FROM generate_series(1, 300000) AS g (k)')
        for what, work in [('control: an INSERT', insert), ('a COPY FROM STDIN', copy), ('a query that has sent rows', insert_and_read)]:
            s.run('CREATE OR REPLACE TABLE t (k int)')
            first, repeat, anew = c.session(), c.session(), c.session()
            first.run(f"SET job_key = '{what}'", 'BEGIN')
            work(first, False)
            repeat.run(f"SET job_key = '{what}'", 'BEGIN')
            try:
                work(repeat, True)
                told = repeat.outcome('COMMIT')
            except psycopg2.Error as error:
                told = f'{error.pgcode}: {str(error).strip()}'
                repeat.outcome('ROLLBACK')
            if told and not re.match(r'08...|57P0.|40003|53000', told):
                anew.run(f"SET job_key = '{what}, anew'", 'BEGIN')
                work(anew, False)
                anew.run('COMMIT')
            late = first.outcome('COMMIT')
            rows = column(s, 'SELECT k FROM t')
            expect(f'{what}: the row is there once', rows == [1], f'the repeat was told {told!r}; the late COMMIT gave {late or "success"}; the table has {rows}')


main(reproduce)
