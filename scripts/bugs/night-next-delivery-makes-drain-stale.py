# Open: rank 2.
"""Broken promise: a night that moves its day out of a staging table cannot be corrected once a later night has run and another day has been delivered.

Promise: P471.
Cause: LateRows.mayBeFilledByNight takes the later night's DELETE for a left-out load, and the new day for rows that the job reads. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

TEXT = 'INSERT INTO {t}_out SELECT k, 1 FROM {t} WHERE day = ${{DAY}};\nDELETE FROM {t} WHERE day = ${{DAY}};\n'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, is_delivered in (('control: before the next delivery', 'a', False), ('after it', 'b', True)):
            s.run(f'CREATE TABLE {t} (k int, day int) PARTITIONED BY HASH (k) SUBPARTITIONED BY (day)', f'CREATE TABLE {t}_out (k int, v int)',
                  f'INSERT INTO {t} VALUES (1, 1), (2, 2)')
            night(t, 1, TEXT)
            night(t, 2, TEXT)
            if is_delivered:
                s.run(f'INSERT INTO {t} VALUES (3, 3)')
            again = night(t, 1, TEXT.replace('k, 1', 'k, 2'), check=False)
            rows = column(s, f'SELECT v FROM {t}_out WHERE k = 1')
            expect(f'{what}, the first day is corrected', rows == [2], f'{rows} after {said(again)}')


main(reproduce)
