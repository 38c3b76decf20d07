"""Broken promise: a backfill that appends each date to one Iceberg table, and that date's total to another, cannot be continued or run again: its first date is stale because of the backfill's own later appends.

Promise: P83, P130 and P265; docs/nights.md (where nights that run the same file all write a table, a job "takes those of later ones for no correction").
Cause: ExternalChanges.changeOfInputs compares the whole Iceberg table's fingerprint, whoever has changed it.
The case `guarded` went on before a source beside an Iceberg target was watched.
"""
import os

from _session import column, said, script
from harness import cluster, expect, main

DAY = """INSERT INTO lake.n.@_raw SELECT DATE '${DAY}', 1;
INSERT INTO lake.n.@_totals SELECT day, sum(kg) FROM lake.n.@_raw WHERE day = '${DAY}' %s GROUP BY day;"""
GUARD = 'AND day NOT IN (SELECT day FROM lake.n.@_totals)'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        os.mkdir(f'{c.scratch}/lake')
        s.run(f"CREATE LOCATION lake '{c.scratch}/lake' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:{c.scratch}/catalog.db')")
        for name, guard, first_end in (('control', GUARD, '02'), ('guarded', GUARD, '03'), ('plain', '', '03')):
            s.run(*(f"CREATE TABLE lake.n.{name}_{table} AS SELECT DATE '2027-01-01' AS day, 1::bigint AS kg" for table in ('raw', 'totals')))
            path = script(c, f'{name}.sql', (DAY % guard).replace('@', name))
            c.stowage('run', '--night', name, '--backfill', f'DAY=2027-01-02..2027-01-{first_end}', path)
            night = c.stowage('run', '--night', name, '--backfill', 'DAY=2027-01-02..2027-01-04', path, check=False)
            got = column(s, f'SELECT kg FROM lake.n.{name}_totals')
            expect(f'{name}: the backfill goes on', night.returncode == 0 and got == [1] * 4, f'got {got}; {said(night)}')


main(reproduce)
