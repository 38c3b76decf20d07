# Open: rank 2.
"""Wrong answer: if the value of a night's REPLACE SUBPARTITION is corrected, mending the night leaves its rows in the former subpartition too, and exits with 0.

Promise: P83, `run` ends as if its jobs had run in the order given. docs/nights.md: a job runs again if its table has rows from a statement that has since been corrected.
Cause: the corrected job counts as replacing what the former one wrote.
"""
from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for name, day, what in (('a', 1, 'control: a corrected amount'), ('b', 2, 'a corrected day')):
            s.run(f'CREATE TABLE {name} (day int, n int) PARTITIONED BY HASH (n) SUBPARTITIONED BY (day)')
            load = 'ALTER TABLE {0} REPLACE SUBPARTITION ({1}) AS SELECT {1}, {2};'
            c.stowage('run', '--night', name, script(c, f'{name}.sql', load.format(name, 1, 10)))
            night = c.stowage('run', '--night', name, script(c, f'{name}.sql', load.format(name, day, 20)), check=False)
            expect(f'{what} is mended or stale', night.returncode != 0 or column(s, f'SELECT n FROM {name}') == [20], said(night))


main(reproduce)
