"""Lost data: a repeated night still deletes somebody's late rows if its now() stands in a view, or if the command leaves out the file that fills the table. It exits with 0.

With the view, the INSERT has its first clock and misses the rows, while the DELETE is given them, so they are in neither table.
Without the loading file, the table counts as a source, and the DELETE that only made room for the load removes the rows.

Promise: P12; P130; P131; P471.
Cause: LateRows asks Watermarks.readsClock, which sees only a step's own words, and isFilledByNight, which sees only the steps of this command. (Read from the code.)
"""
from _clients import run_night
from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, condition in (('control: with a view without now()', 'a', 'true'), ('with now() in a view', 'b', 'at <= now()')):
            s.run(f'CREATE TABLE {t} (k int, depot int, at timestamptz DEFAULT now()) PARTITIONED BY HASH (k) SUBPARTITIONED BY (depot)',
                  f'CREATE TABLE {t}_done (k int)', f'CREATE VIEW {t}_due AS SELECT k FROM {t} WHERE {condition}',
                  f'INSERT INTO {t} (k, depot) VALUES (1, 1)')
            text = f'INSERT INTO {t}_done SELECT k FROM {t}_due;\nDELETE FROM {t} WHERE depot < 5;'
            run_night(c, t, text).check_returncode()
            s.run(f'INSERT INTO {t} (k, depot) VALUES (2, 2)')
            again = run_night(c, t, text)
            rows = column(s, f'SELECT k FROM {t} UNION ALL TABLE {t}_done')
            expect(f'{what}, a late row is in one of the tables', rows == [1, 2], f'{rows} after {said(again)}')
        for what, t, has_load in (('control: with all files', 'c', True), ('without the loading file', 'd', False)):
            s.run(f'CREATE TABLE {t} AS SELECT 0 AS k, 0 AS day')
            clear = script(c, f'{t}-clear.sql', f'DELETE FROM {t} WHERE day = 1;')
            load = script(c, f'{t}-load.sql', f'INSERT INTO {t} VALUES (1, 1);')
            report = script(c, f'{t}-report.sql', f'CREATE OR REPLACE TABLE {t}_total AS SELECT sum(k) FROM {t};')
            c.stowage('run', '--night', t, clear, load, report)
            s.run(f'INSERT INTO {t} VALUES (77, 1)')
            again = c.stowage('run', '--night', t, *((clear, load, report) if has_load else (clear, report)), check=False)
            rows = column(s, f'SELECT k FROM {t}')
            expect(f'{what}, a later row stays', rows == [0, 1, 77], f'{rows} after {said(again)}')


main(reproduce)
