"""Broken promise: after a correction, a night is stale although running it again would be right, if it empties its staging table only at its end.

Promise: P130, and docs/nights.md: "Go on after a failure, a late file or a corrected source".
Cause: no receipt shows that the table was empty before the first run, so RerunTrial.isUnwanted says "would append twice".
`day` and `carry` have been mended.
"""
from _session import column, said, script
from harness import cluster, expect, main

NIGHTS = {
    'control': 'TRUNCATE @; INSERT INTO @ TABLE @_in',
    'day': 'ALTER TABLE @ DROP SUBPARTITION (2); INSERT INTO @ TABLE @_in',
    'carry': 'ALTER TABLE @ REPLACE SUBPARTITION (2) AS SELECT day, kg + (SELECT coalesce(max(kg), 0) FROM @ WHERE day = 1) FROM @_in',
    # Last, since no assertion after a failed check can fail the build.
    'tidy': 'INSERT INTO @_stage TABLE @_in; ALTER TABLE @ REPLACE SUBPARTITION (2) AS TABLE @_stage; TRUNCATE @_stage',
}


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, text in NIGHTS.items():
            name = f'{what}_loads'
            s.run(f'CREATE TABLE {name} (day INT, kg INT) PARTITIONED BY HASH (kg) SUBPARTITIONED BY (day)',
                  f'CREATE TABLE {name}_stage (day INT, kg INT)', f'CREATE TABLE {name}_in AS SELECT 2 AS day, 10 AS kg')
            path = script(c, f'{name}.sql', text.replace('@', name))
            c.stowage('run', '--night', name, path)
            s.run(f'UPDATE {name}_in SET kg = 11')
            night = c.stowage('run', '--night', name, path, check=False)
            mended = night.returncode == 0 and column(s, f'SELECT kg FROM {name}') == [11]
            assert mended or what == 'tidy', said(night)
            expect(f'{what} is mended', mended, said(night))


main(reproduce)
