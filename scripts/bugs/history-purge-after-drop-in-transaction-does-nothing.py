# Open: rank 3.
"""Broken promise: `BEGIN; DROP TABLE t; PURGE TABLE t; COMMIT` succeeds, but the table's versions stay kept.

Promise: docs/history.md: PURGE TABLE "ends the history of your tables that were dropped as t", also in transactions.
Cause (read from the code): the purge sees only published drops.
"""
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for table, what, around in (('a', 'control: one by one', ((), ())), ('b', 'in one transaction', (('BEGIN',), ('COMMIT',)))):
            s.run(f'CREATE TABLE {table} AS SELECT 1 AS n', *around[0], f'DROP TABLE {table}', f'PURGE TABLE {table}', *around[1])
            kept = s.rows(f"SELECT count(*) FROM system.table_history WHERE name = '{table}'")
            expect_equal(f'{what}, DROP and PURGE keep no version', kept, [(0,)])


main(reproduce)
