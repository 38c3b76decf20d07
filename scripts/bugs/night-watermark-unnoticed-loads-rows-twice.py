# Open: rank 1.
"""Wrong answer: a repeated night loads late rows twice if it reads its watermark of `now()` through a copy, or if the load is new. Every run exits with 0.

The load reads the rows that have come since, the mark keeps the time of the first run, and the next night loads them again.

Promise: P130, P131 and P471.
Cause: Watermarks.require looks for the mark only among the tables that it queries, and passes over a
reader that has not run before. (Read from the code.)
"""
from _clients import run_night
from _session import column, said, script
from harness import cluster, expect, main

LOAD = 'INSERT INTO {t}_out SELECT k FROM {t} WHERE at > (SELECT at FROM {t}_mark);\n'
MARK = 'UPDATE {t}_mark SET at = now();\n'
BY_VIEW = 'BEGIN;\nINSERT INTO {t}_out SELECT k FROM {t}_fresh;\n' + MARK + 'COMMIT;'
BY_COPY = 'CREATE OR REPLACE TABLE {t}_from AS TABLE {t}_mark;\n' + LOAD.replace('_mark', '_from') + MARK
OTHER = "INSERT INTO {t}_other SELECT 0 FROM {t}_mark WHERE at > '2000-01-01';\n"


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, first, text in (('control: with a plain load', 'a', LOAD + MARK, LOAD + MARK), ('control: through a view', 'b', BY_VIEW, BY_VIEW),
                                     ('through a copy of the mark', 'c', BY_COPY, BY_COPY),
                                     ('if the load is added', 'd', OTHER + MARK, OTHER + LOAD + MARK)):
            s.run(f'CREATE TABLE {t} (k int, at timestamptz DEFAULT now())', f'CREATE TABLE {t}_out (k int)', f'CREATE TABLE {t}_other (k int)',
                  f"CREATE TABLE {t}_mark AS SELECT timestamptz '2020-01-01' AS at", f'INSERT INTO {t} (k) VALUES (1)',
                  f'CREATE VIEW {t}_fresh AS SELECT k FROM {t} WHERE at > (SELECT at FROM {t}_mark)')
            run_night(c, t, first.format(t=t)).check_returncode()
            s.run(f'INSERT INTO {t} (k) VALUES (2)')
            again = run_night(c, t, text.format(t=t))
            c.stowage('run', '--night', f'{t}-next', script(c, f'{t}.sql', text.format(t=t)))
            rows = column(s, f'TABLE {t}_out')
            expect(f'{what}, each row is loaded once', rows == [1, 2], f'{rows} after {said(again)}')


main(reproduce)
