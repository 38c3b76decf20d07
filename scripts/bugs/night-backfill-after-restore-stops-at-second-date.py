# Open: rank 2.
"""Broken promise: after a RESTORE to before a backfill, running it again loads the first date, and the second is stale with no way to load it.

Nobody but the backfill has written since. Two nights of one file that are run again in their order fare the same.

Promise: docs/nights.md, "A job whose rows a RESTORE has taken back runs again, unless somebody has written since".
Cause: not known. The obstacle is that of RestoredWrites.require.
"""
from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, last in (('control: with one date', 'a', 1), ('with two dates', 'b', 2)):
            s.run(f'CREATE TABLE {t} AS SELECT 0 AS k')
            before = s.rows(f"SELECT max(version) FROM system.table_history WHERE name = '{t}'")[0][0]
            file = script(c, f'{t}.sql', f"INSERT INTO {t} SELECT extract(day FROM date '${{DAY}}');")
            backfill = ('run', '--night', t, '--backfill', f'DAY=2027-01-01..2027-01-0{last}', file)
            c.stowage(*backfill)
            s.run(f'ALTER TABLE {t} RESTORE FOR VERSION AS OF {before}')
            again = c.stowage(*backfill, check=False)
            rows = column(s, f'TABLE {t}')
            expect(f'{what}, all are loaded again', rows == list(range(last + 1)), f'{rows} after {said(again)}')


main(reproduce)
