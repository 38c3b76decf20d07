# Open: rank 3.
"""Broken promise: a night ends as `failed`, and not mended or `stale`, if a RENAME's new name is corrected, a table is added to a schema that it renames, or the reader of a renamed temporary table is corrected.

Promise: P130, and docs/nights.md: "Go on after a failure, a late file, or a correction of a source or of the SQL".
Cause: not traced. The first two blame "another session" with 40001, although there is none, and the third gives 42P01. See journal/night-mending.md, "After those fixes".
"""
from _session import column, said, script
from harness import Cluster, cluster, expect, main

# Each has its text, its correction, and the table that should then hold a 2.
NIGHTS = {
    'control': ('CREATE TABLE fresh AS SELECT 1 AS k; ALTER TABLE fresh RENAME TO ready', ('SELECT 1', 'SELECT 2'), 'ready'),
    'new_name': ('CREATE TABLE draft AS SELECT 2 AS k; ALTER TABLE draft RENAME TO slaes', ('slaes', 'sales'), 'sales'),
    'added_table': ('CREATE SCHEMA staging; CREATE TABLE staging.a AS SELECT 1 AS k; ALTER SCHEMA staging RENAME TO live',
                    ('ALTER SCHEMA', 'CREATE TABLE staging.b AS SELECT 2 AS k; ALTER SCHEMA'), 'live.b'),
    'temporary_table': ('CREATE TEMP TABLE tmp AS SELECT 1 AS k; ALTER TABLE tmp RENAME TO renamed; CREATE TABLE report AS SELECT k FROM renamed',
                        ('SELECT k', 'SELECT k * 2 AS k'), 'report'),
}


def check(c: Cluster, name: str, text: str, correction: tuple[str, str], table: str) -> None:
    c.stowage('run', '--night', name, script(c, f'{name}.sql', text))
    night = c.stowage('run', '--night', name, script(c, f'{name}.sql', text.replace(*correction)), check=False)
    mended = night.returncode == 0 and column(c.session(), f'TABLE {table}') == [2]
    stale = night.returncode == 1 and '] stale ' in night.stdout and '] failed ' not in night.stdout
    assert mended or name != 'control', said(night)
    expect(f'{name} is mended or stale', mended or stale, said(night))


def reproduce() -> None:
    with cluster(workers=2) as c:
        for name, case in NIGHTS.items():
            check(c, name, *case)


main(reproduce)
