# Open: rank 1.
"""Lost data: a repeated night deletes somebody's late rows without copying them, if it copies up to a now() that an earlier job has stored. It exits with 0.

Promise: P12, P130 and P471.
Cause: the job that stores the time is kept, and LateRows looks for a clock only in the jobs that use the table. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

TEXT = ('CREATE OR REPLACE TABLE {t}_run AS SELECT now() AS at;\n'
        'INSERT INTO {t}_out SELECT k FROM {t} WHERE at <= (TABLE {t}_run);\n'
        'DELETE FROM {t} WHERE depot < 5;\n')


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, text in (('control: with no cutoff', 'a', TEXT.replace('at <= (TABLE {t}_run)', 'true')), ('with a stored cutoff', 'b', TEXT)):
            s.run(f'CREATE TABLE {t} (k int, depot int, at timestamptz DEFAULT now()) PARTITIONED BY HASH (k) SUBPARTITIONED BY (depot)',
                  f'CREATE TABLE {t}_out (k int)', f'INSERT INTO {t} (k, depot) VALUES (1, 1)')
            night(t, 1, text)
            s.run(f'INSERT INTO {t} (k, depot) VALUES (2, 2)')
            again = night(t, 1, text, check=False)
            rows = column(s, f'SELECT k FROM {t} UNION ALL TABLE {t}_out')
            expect(f'{what}, a late row is in one of the tables', rows == [1, 2], f'{rows} after {said(again)}')


main(reproduce)
