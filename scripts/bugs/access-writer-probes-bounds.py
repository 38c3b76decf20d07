# Open: rank 3.
"""Security: a user who may only INSERT into a range table can find its bounds, which are keys of its rows.

Promise: docs/sql.md: range bounds are values of rows, and are shown "only to those who may read the table".
Shown: she inserts two rows at a time, and the number of new files tells whether the bound lies between them. Twenty statements give her a key of six digits.
Cause: her rows are stored by the bounds, in one file for each partition that they reach.
Until it is fixed: give such a table a hash layout. See journal/bugs/access-writer-probes-bounds.md.
"""
from _security import is_error, users
from harness import cluster, expect, main

FILES = "SELECT files FROM system.tables WHERE name = 'staff'"


def reproduce():
    with cluster(workers=2) as c:
        ann, mal = users(c, 'ann', 'mal')
        ann.run('CREATE TABLE staff PARTITIONED BY RANGE (pin) PARTITIONS 2 AS SELECT 100003 + i * 7919 AS pin FROM generate_series(1, 100) g(i)',
                'GRANT INSERT ON staff TO mal')
        pins = {pin for pin, in ann.rows('TABLE staff')}
        assert is_error(mal.outcome('TABLE staff'), '42501')
        below, above = 0, 1 << 20
        while above - below > 1:
            middle = (below + above) // 2
            (before,), = mal.rows(FILES)
            mal.run(f'INSERT INTO staff VALUES (0), ({middle})')
            (after,), = mal.rows(FILES)
            # Fewer files mean that a compaction came between, and then she asks again.
            if after - before == 1:
                below = middle
            elif after - before == 2:
                above = middle
        expect('the user finds no key', above not in pins, f'she found {above}')


main(reproduce)
