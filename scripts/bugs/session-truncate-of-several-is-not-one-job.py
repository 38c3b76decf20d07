# Open: rank 3.
"""Broken promise: `TRUNCATE a, b` fails with 40001 beside an INSERT in the extended protocol, and after its error no savepoint can be returned to.

Promise: docs/changing-rows.md: each of these statements "is one job, and is published whole or not at all", and one that loses a race "is run again"
(P62, P228). docs/schemas-and-transactions.md: "ROLLBACK TO a savepoint recovers from an error".
Cause (read from the code): ClientSession.dispatch runs a SqlStatement.Several as a transaction of one job for each table. Only MessageRunner, which
serves simple queries, runs that again after a conflict. TransactionChanges counts the parts before a failed one as writes that have succeeded.
"""
import threading

import psycopg
from harness import cluster, expect_equal, main

ROUNDS = 60


def errors_beside_inserts(c, sql: str) -> list[str]:
    errors, done, writer = [], threading.Event(), c.session()

    def insert():
        while not done.is_set():
            writer.run('INSERT INTO a VALUES (1)')
    inserting = threading.Thread(target=insert, daemon=True)
    inserting.start()
    with psycopg.connect(c.url(), autocommit=True) as connection:
        for _ in range(ROUNDS):
            try:
                connection.execute(sql, prepare=True)
            except psycopg.Error as error:
                errors.append(error.sqlstate)
    done.set()
    inserting.join()
    return errors


def reproduce() -> None:
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE a (n int)', 'CREATE TABLE b (n int)')
        for what, sql in (('control: ', 'DROP TABLE a, missing'), ('', 'TRUNCATE a, missing')):
            s.run('BEGIN', 'SAVEPOINT earlier')
            assert s.outcome(sql).startswith('42P01')
            expect_equal(f'{what}ROLLBACK TO recovers from {sql}', s.outcome('ROLLBACK TO earlier'), None)
            s.run('ROLLBACK')
        for what, sql in (('control: ', 'TRUNCATE a'), ('', 'TRUNCATE a, b')):
            expect_equal(f'{what}{sql} always succeeds beside INSERTs', errors_beside_inserts(c, sql), [])


main(reproduce)
