# Open: rank 2.
"""Broken promise: a night that keeps its last day in a table cannot be mended after the next night, if it also notes there when it ran.

The day is a parameter, and no job reads the time. The job is stale, because "its time tells how far the job has read", and no --rerun is offered.

Promise: P471.
Cause: Watermarks.storesTime takes every date column for a watermark once the statement names now() anywhere. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

LOAD = ("INSERT INTO {t}_out SELECT k FROM {t} WHERE day > (SELECT day FROM {t}_mark) AND day <= '${{DAY}}';\n"
        "UPDATE {t}_mark SET day = '${{DAY}}'{audit};")


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, audit in (('control: without the time', 'a', ''), ('with the time', 'b', ', updated = now()')):
            s.run(f'CREATE TABLE {t} (k int, day date)', f"INSERT INTO {t} VALUES (1, '2027-01-01'), (2, '2027-01-02')",
                  f'CREATE TABLE {t}_out (k int)', f"CREATE TABLE {t}_mark AS SELECT date '2020-01-01' AS day, now() AS updated")
            backfill = ('run', '--night', t, '--backfill', 'DAY=2027-01-01..2027-01-02', script(c, f'{t}.sql', LOAD.format(t=t, audit=audit)))
            c.stowage(*backfill)
            s.run(f"INSERT INTO {t} VALUES (3, '2027-01-01')")
            again = c.stowage(*backfill, check=False)
            rows = column(s, f'TABLE {t}_out')
            expect(f'{what}, the late row is loaded', rows == [1, 2, 3], f'{rows} after {said(again)}')


main(reproduce)
