"""Wrong answer: a mended date of a backfill reads the exports of later dates, with the exit code 0, if its input or its COPY names their folder through a symbolic link.

Promise: P83 and P130; docs/nights.md (a job that would "read a table, export or Iceberg table that a later night has written" is stale).
Cause: ExternalChanges.reads compares the hash of the export's URL with those of the listed files as they are spelled,
while the marks that ExternalFileOrder.marksOf gives for the same exports follow links.
"""
import os

from _session import column, said, script
from harness import cluster, expect, expect_equal, main

DAY = """COPY (SELECT 100 AS kg) TO '{folder}/{target}/${{DAY}}.csv' (HEADER);
ALTER TABLE {name} REPLACE SUBPARTITION ('${{DAY}}') AS SELECT DATE '${{DAY}}', sum(kg)::int FROM read_csv('{folder}/{source}/*.csv');"""


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run(f"CREATE LOCATION inbox '{c.scratch}/inbox'")
        for name, source, target in (('control', 'in', 'in'), ('linked_input', 'link', 'in'), ('linked_export', 'in', 'link')):
            folder = f'{c.scratch}/inbox/{name}'
            os.makedirs(f'{folder}/in')
            os.symlink(f'{folder}/in', f'{folder}/link')
            script(c, f'{folder}/in/a.csv', 'kg\n5\n')
            s.run(f'CREATE TABLE {name} (day date, kg int) PARTITIONED BY HASH (day) SUBPARTITIONED BY (day)')
            path = script(c, f'{name}.sql', DAY.format(name=name, folder=folder, source=source, target=target))
            run = ('run', '--night', name, '--backfill', 'DAY=2027-01-02..2027-01-03', path)
            c.stowage(*run)
            expect_equal(f'{name}: each date counts the exports up to its own', column(s, f'SELECT kg FROM {name}'), [105, 205])

            script(c, f'{folder}/in/late.csv', 'kg\n6\n')
            night = c.stowage(*run, check=False)
            got = column(s, f'SELECT kg FROM {name}')
            expect(f'{name}: after a late file the backfill is stale, or right',
                   (night.returncode, got) in ((1, [105, 205]), (0, [111, 211])), f'got {got}; {said(night)}')


main(reproduce)
