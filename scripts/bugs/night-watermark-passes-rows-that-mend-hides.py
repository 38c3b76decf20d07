# Open: rank 1.
"""Lost data: correcting a load by a watermark skips late rows for good, if the night also purges the source, or if --ignore-changes keeps a copy of it. Every run exits with 0.

Promise: P130, P131 and P471.
Cause: the load gets its source as it was in its turn, without the late rows, but Watermarks moves the mark to the present. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

LOAD = 'INSERT INTO {t}_out SELECT k, 1 FROM {t} WHERE k > 0 AND at > (SELECT at FROM {t}_mark);\n'
PURGE = 'DELETE FROM {t} WHERE k < 0;\n'
COPY = 'CREATE OR REPLACE TABLE {t}_copy AS TABLE {t};\n' + LOAD.replace('FROM {t} ', 'FROM {t}_copy ')
MARK = 'UPDATE {t}_mark SET at = now();\n'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()

        def night(t, day, text, *options, check=True):
            return c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', script(c, f'{t}.sql', text.format(t=t)), *options, check=check)

        for what, t, text, options in (('control: with no purge', 'a', LOAD + MARK, ()), ('with a purge at the end', 'b', LOAD + MARK + PURGE, ()),
                                       ('with a kept copy', 'c', COPY + MARK, ('--ignore-changes',))):
            s.run(f'CREATE TABLE {t} (k int, at timestamptz DEFAULT now())', f'CREATE TABLE {t}_out (k int, v int)',
                  f"CREATE TABLE {t}_mark AS SELECT timestamptz '2020-01-01' AS at", f'INSERT INTO {t} (k) VALUES (1), (-1)')
            night(t, 1, text)
            s.run(f'INSERT INTO {t} (k) VALUES (2)')
            corrected = text.replace('k, 1', 'k, 2')
            again = night(t, 1, corrected, *options, check=False)
            night(t, 2, corrected)
            rows = column(s, f'SELECT k FROM {t}_out')
            expect(f'{what}, the late row is loaded', set(rows) == {1, 2}, f'{rows} after {said(again)}')


main(reproduce)
