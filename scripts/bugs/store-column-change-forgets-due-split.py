# Open: rank 3, by a race.
"""Broken promise: a range that has outgrown its partition is not split until the next write, if a column is added, renamed or dropped before the split.

Promise: docs/promises.md, P66. docs/changing-tables.md excepts only a table whose layout was set since.
Cause: FieldAlteration gives the layout and the data one version, so OvergrownTableFinder sees no new rows.
"""
from _store import wait_for
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster() as c:
        s = c.session()

        def is_split(table: str) -> bool:
            return len(s.rows('SELECT 1 FROM system.partitions WHERE table_name = %s', (table,))) > 3
        for table, change in ('changed', 'ALTER TABLE changed ADD note text'), ('control', 'SELECT 1'):
            s.run(f'CREATE TABLE {table} PARTITIONED BY RANGE (k) BOUNDS (20, 40) AS SELECT k FROM generate_series(1, 60) k',
                  'BEGIN', f'INSERT INTO {table} SELECT generate_series(61, 100000)', change, 'COMMIT')
        assert wait_for(lambda: is_split('control'), 180, 0.5)
        expect('the changed table is split too', wait_for(lambda: is_split('changed'), 20, 0.5))


main(reproduce)
