# Open: rank 1.
"""Lost data: in a mend that replays a later night, a load that reads up to now() takes the old row out and misses its correction. It exits with 0.

Promise: P130 and P471.
Cause: StepClocks gives the load its first clock, while its input is read as it is now, with a newer stamp. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

LOAD = 'INSERT INTO {t}_out SELECT k FROM {t} WHERE day = ${{DAY}} AND at <= now();\n'
TOTAL = 'UPDATE {t}_total SET k = k + (SELECT sum(k) FROM {t} WHERE day = ${{DAY}});\n'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, text in (('control: without a replay', 'a', LOAD), ('with one', 'b', LOAD + TOTAL)):
            s.run(f'CREATE TABLE {t} (k int, day int, at timestamptz DEFAULT now())', f'CREATE TABLE {t}_out (k int)',
                  f'CREATE TABLE {t}_total AS SELECT 0 AS k', f'INSERT INTO {t} (k, day) VALUES (1, 1), (2, 2)')
            night(t, 1, text)
            night(t, 2, text)
            s.run(f'UPDATE {t} SET k = 5, at = now() WHERE k = 1')
            again = night(t, 1, text, check=False)
            rows = column(s, f'TABLE {t}_out')
            expect(f'{what}, the corrected row is loaded', rows == [2, 5], f'{rows} after {said(again)}')


main(reproduce)
