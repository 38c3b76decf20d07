# Open: rank 1.
"""Wrong answer: if a night prepares its source by DROP SUBPARTITION or INSERT, and a session delivers that anew, the report is computed from it unprepared, and the exit code is 0.

Promise: P83 and P130; docs/nights.md (a job is stale that would read a table "that it has edited, after somebody else's write").
Cause: PreparedInputRule.objectionTo objects to a write without a receipt only if the night's own was an EDIT. `merged` has been mended.
"""
from _session import column, said, script
from harness import cluster, expect, main

MERGE = '''MERGE INTO merged s USING (VALUES (1, 20), (0, -999)) v (depot, kg) ON s.depot = v.depot
WHEN MATCHED THEN UPDATE SET kg = v.kg WHEN NOT MATCHED THEN INSERT VALUES (v.depot, v.kg)'''
PREPARATIONS = {'control': 'DELETE FROM @ WHERE depot = 0', 'dropped': 'ALTER TABLE @ DROP SUBPARTITION (0)',
                'adjusted': 'INSERT INTO @ VALUES (0, 999)', 'merged': 'DELETE FROM @ WHERE kg < 0'}


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for name, text in PREPARATIONS.items():
            s.run(f'CREATE TABLE {name} (depot INT, kg INT) PARTITIONED BY HASH (kg) SUBPARTITIONED BY (depot)',
                  f'INSERT INTO {name} VALUES (1, 10), (0, -999)')
            path = script(c, f'{name}.sql', (text + ';\nCREATE TABLE @_report AS SELECT sum(kg)::INT FROM @').replace('@', name))
            c.stowage('run', '--night', name, path)
            if name == 'merged':
                c.stowage('run', '--night', 'delivery', script(c, 'delivery.sql', MERGE))
            else:
                s.run(f'TRUNCATE {name}', f'INSERT INTO {name} VALUES (1, 20), (0, -999)')
            night = c.stowage('run', '--night', name, path, check=False)
            got = column(s, f'TABLE {name}_report')
            expect(f'{name}: the report is right, or stale', got == ([10] if night.returncode else [20]), f'got {got}; {said(night)}')


main(reproduce)
