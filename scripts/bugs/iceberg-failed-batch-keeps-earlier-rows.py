"""Broken promise: an `executemany` into an Iceberg table that fails at its third row gets a definite error and keeps the first two, so the corrected batch stores them twice.

Only the error's text says so. docs/schemas-and-transactions.md states that such writes are published when they return.

Promise: P21, any error but 08xxx, 57P0x and 40003 "means that nothing was published"; P234, the statements before one Sync are one transaction; P69.
Cause (read from the code): a write to Iceberg commits at once within an implicit transaction, and the error of a later statement keeps its SQLSTATE.
"""
import psycopg

from _files import create_lake
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        create_lake(s, f'{c.scratch}/lake')
        for what, table in (('control: a stored table', 'loads'), ('an Iceberg table', 'lake.sales.loads')):
            s.run(f'CREATE TABLE {table} AS SELECT 1 AS kg WITH NO DATA')
            state = None
            with psycopg.connect(c.url(), autocommit=True) as client:
                try:
                    client.cursor().executemany(f'INSERT INTO {table} VALUES (%s)', [('1',), ('2',), ('three',)])
                except psycopg.Error as error:
                    state = error.sqlstate
            assert state, 'the batch did not fail'
            rows = s.rows(f'SELECT kg FROM {table} ORDER BY kg')
            expect(f'{what} has no row of a batch with a definite error', state == '40003' or not rows, f'{state}, and the table has {rows}')


main(reproduce)
