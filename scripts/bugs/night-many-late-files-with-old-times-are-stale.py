"""Broken promise: a night is stale, and needs `--rerun`, if hundreds of late files come into a large folder and are not its newest, although no file is lost.

Promise: P130; docs/nights.md ("Go on after ... a late file").
Cause: a receipt has only counts and sums of the names' hashes, and InputFingerprint can search for many new files only among the newest.
"""
import os

from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run(f"CREATE LOCATION inbox '{c.scratch}/inbox'")
        for name, late_time in (('control', 1.1e9), ('old_times', 0.9e9)):
            os.makedirs(f'{c.scratch}/inbox/{name}')
            text = f"CREATE OR REPLACE TABLE {name} AS SELECT * FROM read_csv('{c.scratch}/inbox/{name}', columns => 'id BIGINT', slow_planning => true)"
            run = ('run', '--night', name, script(c, f'{name}.sql', text))
            for ids, modified in ((range(1500), 1e9), (range(1500, 2000), late_time)):
                for each in ids:
                    os.utime(script(c, f'inbox/{name}/{each}.csv', f'id\n{each}\n'), (modified, modified))
                night = c.stowage(*run, check=ids[0] == 0)
            got = column(s, f'SELECT count(*) FROM {name}')
            expect(f'{name}: the late files are loaded', got == [2000], f'got {got}; {said(night)}')


main(reproduce)
