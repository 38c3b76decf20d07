# Open: rank 1.
"""Wrong answer: when a backfill is mended, a job that reads a shared table with no condition on the day also gets the rows of later dates, and the exit code is 0.

Promise: P83 (`run` ends as if its jobs had run in the order given) and P130; docs/nights.md ("A job must find its inputs and its
target as in a first run", "the dates of a backfill, which follow earlier dates").
Cause: nothing objects to the rerun of a job whose input a later date has added to. `in_front` has been mended.
"""
import os

from _session import column, said, script
from harness import cluster, expect, main

FILE = "SELECT DATE '${DAY}' AS day, kg::BIGINT AS kg FROM read_csv('~/@${DAY}.csv')"
LOAD = "ALTER TABLE @_loads REPLACE SUBPARTITION ('${DAY}') AS " + FILE + ';\n'
TOTAL = "ALTER TABLE @ REPLACE SUBPARTITION ('${DAY}') AS SELECT DATE '${DAY}', "
SNAPSHOT = TOTAL + 'sum(kg * rate)::BIGINT FROM @_loads, @_rates'
NIGHTS = {
    'control': (LOAD + SNAPSHOT + " WHERE day <= '${DAY}'", [1000, 1020]),
    'replaced': (LOAD + SNAPSHOT, [1000, 1020]),
    'appended': ('INSERT INTO @_loads ' + FILE + ';\n' + SNAPSHOT, [20, 60]),
    'in_front': (TOTAL + "kg + coalesce((SELECT max(kg) FROM @ WHERE day = DATE '${DAY}' - 1), 0) FROM (" + FILE + ') f', [10, 30]),
}


def reproduce() -> None:
    with cluster(workers=2) as c:
        s, inbox = c.session(), f'{c.scratch}/inbox'
        os.mkdir(inbox)
        s.run(f"CREATE LOCATION inbox '{inbox}'")
        for name, (text, wanted) in NIGHTS.items():
            s.run(f'CREATE TABLE {name}_rates AS SELECT 1 AS rate')
            for table in (name, f'{name}_loads'):
                s.run(f'CREATE TABLE {table} (day DATE, kg BIGINT) PARTITIONED BY HASH (kg) SUBPARTITIONED BY (day)')
            for day in (1, 2):
                script(c, f'inbox/{name}2027-01-0{day}.csv', f'id,kg\n1,{day}0\n')
            run = ('run', '--night', name, script(c, f'{name}.sql', text.replace('@', name).replace('~', inbox)), '--backfill')
            c.stowage(*run, f'DAY=2027-01-0{2 if name == "in_front" else 1}..2027-01-02')
            if name == 'appended':
                s.run(f'UPDATE {name}_rates SET rate = 2')
            elif name != 'in_front':
                script(c, f'inbox/{name}2027-01-01.csv', 'id,kg\n1,1000\n')
            night = c.stowage(*run, 'DAY=2027-01-01..2027-01-02', check=False)
            got = column(s, f'SELECT kg FROM {name}')
            expect(f'{name}: the totals are right, or a job is stale', got == wanted or (name != 'control' and 'stale' in said(night)),
                   f'got {got}, wanted {wanted}; {said(night)}')


main(reproduce)
