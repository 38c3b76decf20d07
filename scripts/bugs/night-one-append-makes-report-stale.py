# Open: rank 2.
"""Broken promise: once somebody has appended a row to a night's table, correcting the usual load, DELETE and INSERT, leaves the report over it stale.

The table is mended and keeps the appended row, but the report has the old rows, and the exit code is 1.

Promise: P471; P472, "Others' appends are carried over".
Cause: WantedTimeline.isOverwrittenFor takes an append to a table from which the night has deleted rows for a new delivery. (Read from the code.)
"""
from _clients import run_night
from _session import column, said
from harness import cluster, expect, main

LOAD = 'DELETE FROM {t} WHERE day = 1;\nINSERT INTO {t} VALUES ({k}, 1);\nCREATE OR REPLACE TABLE {t}_total AS SELECT sum(k)::int FROM {t} WHERE day = 1;'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, appends in (('control: without an append', 'a', False), ("after an append of another day's row", 'b', True)):
            s.run(f'CREATE TABLE {t} AS SELECT 5 AS k, 1 AS day')
            run_night(c, t, LOAD.format(t=t, k=1)).check_returncode()
            if appends:
                s.run(f'INSERT INTO {t} VALUES (77, 2)')
            again = run_night(c, t, LOAD.format(t=t, k=2))
            rows = column(s, f'TABLE {t}_total')
            expect(f'{what}, the report is mended', rows == [2], f'{rows} after {said(again)}')


main(reproduce)
