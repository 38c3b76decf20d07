# Open: rank 1.
"""Lost data: a mend of one load moves a shared watermark to the present, so a second load, which is kept, never gets the rows that have fallen due since. Every run exits with 0.

Promise: P130 and P471.
Cause: Watermarks.leavesBehind takes a kept reader of the mark with unchanged inputs for safe, although it compares with now(). (Read from the code.)
"""
import time

from _session import column, said, script
from harness import cluster, expect, main

TEXT = ('INSERT INTO {t}_paid SELECT k FROM {t}_due WHERE at > (SELECT at FROM {t}_mark) AND at <= now();\n'
        'INSERT INTO {t}_out SELECT k FROM {t} WHERE at > (SELECT at FROM {t}_mark);\n'
        'UPDATE {t}_mark SET at = now();\n')


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, is_corrected in (('control: with no correction', 'a', False), ('with a corrected source', 'b', True)):
            s.run(f'CREATE TABLE {t} AS SELECT 1 AS k, now() AS at', f'CREATE TABLE {t}_out (k int)', f'CREATE TABLE {t}_paid (k int)',
                  f"CREATE TABLE {t}_mark AS SELECT timestamptz '2020-01-01' AS at", f"CREATE TABLE {t}_due AS SELECT 7 AS k, now() + interval '10 seconds' AS at")
            due = time.monotonic() + 10
            night(t, 1, TEXT)
            if column(s, f'TABLE {t}_paid'):
                raise RuntimeError('the row fell due before the first run')
            time.sleep(max(0, due - time.monotonic()))
            if is_corrected:
                s.run(f'UPDATE {t} SET k = 5')
            again = night(t, 1, TEXT, check=False)
            night(t, 2, TEXT)
            rows = column(s, f'TABLE {t}_paid')
            expect(f'{what}, the row that fell due is loaded', rows == [7], f'{rows} after {said(again)}')


main(reproduce)
