# Open: rank 2.
"""Broken promise: the last night cannot be mended if it stamps rows with now() and then passes them on by a watermark.

Promise: P471.
Cause: Watermarks.leavesBehind takes any kept job that reads the clock and fills an input for a stored bound. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

TEXT = ('INSERT INTO {t} SELECT 1, now();\n'
        'INSERT INTO {t}_out SELECT v FROM {t}, {t}_rate WHERE at > (SELECT at FROM {t}_mark);\n'
        'UPDATE {t}_mark SET at = now();\n')


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, text in (('control: with a DEFAULT', 'a', TEXT.replace('1, now()', '1')), ('with now() in the load', 'b', TEXT)):
            s.run(f'CREATE TABLE {t} (k int, at timestamptz DEFAULT now())', f'CREATE TABLE {t}_out (v int)', f'CREATE TABLE {t}_rate AS SELECT 1 AS v',
                  f"CREATE TABLE {t}_mark AS SELECT timestamptz '2020-01-01' AS at")
            night(t, 1, text)
            s.run(f'UPDATE {t}_rate SET v = 2')
            again = night(t, 1, text, check=False)
            rows = column(s, f'TABLE {t}_out')
            expect(f'{what}, the corrected rate is used', rows == [2], f'{rows} after {said(again)}')


main(reproduce)
