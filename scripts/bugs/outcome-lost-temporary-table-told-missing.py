# Open: rank 3.
"""Broken promise: a write to a temporary table gets 42P01 "does not exist", and not 57P01, if its coordinator is declared dead while it is under way.

Promise: P26 of docs/promises.md: "A valid statement is never told that it is at fault", and docs/schemas-and-transactions.md: such statements "fail with 57P01".
Shown: the workers are paused, so that the statements wait. Then their coordinator is paused until it is declared dead. The promise check's seed 303 met it.
Cause (read from the code): only NamespaceReader.resolve asks hasLostTemporaryTables. A job whose names were resolved before that finds its table missing.
"""
import os
import signal

from _files import Background, wait_until
from harness import cluster, expect, main

STATEMENTS = ['INSERT INTO staging SELECT i FROM t', 'INSERT INTO t SELECT i FROM staging', 'DELETE FROM staging WHERE i IN (SELECT i FROM t)']


def reproduce():
    with cluster(coordinators=2) as c:
        other, first, workers = c.session(1), c.nodes('coordinator')[0], c.nodes('worker')
        other.run('CREATE TABLE t AS SELECT 1 AS i')
        sessions = {sql: c.session(0) for sql in STATEMENTS}
        for session in sessions.values():
            session.run('CREATE TEMPORARY TABLE staging AS SELECT 1 AS i')
        for worker in workers:
            os.kill(worker['pid'], signal.SIGSTOP)
        running = {sql: Background(session, sql) for sql, session in sessions.items()}
        assert wait_until(lambda: len(other.rows("SELECT id FROM system.jobs WHERE state = 'running' AND user_name = 'admin'")) == len(STATEMENTS), 60)
        os.kill(first['pid'], signal.SIGSTOP)
        for worker in workers:
            os.kill(worker['pid'], signal.SIGCONT)
        assert wait_until(lambda: other.rows('SELECT state FROM system.nodes WHERE name = %s', [first['name']]) != [('up',)], 60)
        os.kill(first['pid'], signal.SIGCONT)
        for sql, statement in running.items():
            outcome = statement.result(120)
            expect(f'{sql} is not told that it is at fault', not str(outcome).startswith('42'), outcome)


main(reproduce)
