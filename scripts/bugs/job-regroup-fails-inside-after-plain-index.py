"""Broken promise: a CREATE INDEX and then an INSERT during a background REGROUP end its attempt with an internal error
about a healthy file, and the whole table is rewritten again under the naive plan.

Promise: docs/placement.md: if rows are added, "The step rewrites those too".
Cause (read from the code): the first plain index gives the fields ids under the same versions, in
FieldAlteration.applyUnderSameVersions. Later files are stamped with them, but BackgroundRewriter reads those files with the
fields that it began with, and VerifiedFileLayout.hasTypesOf refuses ids where it expects none, even if they are the positions.
"""
import os

from _store import wait_for
from harness import Session, cluster, expect_equal, main

# So small slices make the table outgrow its group without gigabytes.
os.environ['STOWAGE_JAVA_OPTIONS'] = '-Dstowage.placement.sliceBytes=500000 -Dstowage.placement.narrowest=1'


def internal_errors(s: Session, table: str, *meanwhile: str) -> list[str]:
    jobs = f"FROM system.jobs WHERE user_name = 'system' AND sql_text LIKE '%{table}%REGROUP%'"
    s.run(f"CREATE TABLE {table} PARTITIONED BY HASH (k) SORTED BY (note) AS SELECT 0::bigint AS k, ''::text AS note",
          f'INSERT INTO {table} SELECT k, md5(k::text) FROM generate_series(1, 5000000) AS g (k)')
    assert wait_for(lambda: ('running',) in s.rows(f'SELECT state {jobs}'), 60, 0.02)
    s.run(*meanwhile, f"INSERT INTO {table} VALUES (0, '')")
    assert wait_for(lambda: ('done',) in s.rows(f'SELECT state {jobs}'), 120, 0.1)
    errors = [value for row in s.rows(f'SELECT * {jobs}') for value in row if 'internal error' in str(value)]
    s.run(f'DROP TABLE {table}')
    return errors


def reproduce() -> None:
    with cluster(layout_budget=0, workers=2, worker_cores=2) as c:
        s = c.session()
        expect_equal('control: a REGROUP catches up with an INSERT', internal_errors(s, 'plain'), [])
        expect_equal('also after an index', internal_errors(s, 'indexed', 'CREATE INDEX ON indexed (note)'), [])


main(reproduce)
