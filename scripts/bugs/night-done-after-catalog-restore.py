"""Broken promise: after a catalog restore, a night whose input was corrected before the backup ends as `stale`, although its job could safely run again.

Promise: P130, a night that is run again repeats the jobs whose inputs have changed.
Cause: a night trusts no receipt from before a restore.
"""
import _backup
import harness


def reproduce() -> None:
    with harness.cluster(workers=2) as cluster:
        for night, label in (('plain', 'control: without a restore'), ('restored', 'after a restore')):
            file = f'{cluster.scratch}/{night}.sql'
            with open(file, 'w') as sql:
                sql.write(f'CREATE OR REPLACE TABLE {night}_total AS SELECT sum(amount) AS total FROM {night}_fees;\n')
            cluster.session().run(f'CREATE TABLE {night}_fees AS SELECT 10 AS amount')
            cluster.stowage('run', '--night', night, file)
            cluster.session().run(f'UPDATE {night}_fees SET amount = 20')
            if night == 'restored':
                cluster.stowage('catalog backup', f'{cluster.scratch}/backup')
                _backup.restore_catalog(cluster, f'{cluster.scratch}/backup')
            cluster.stowage('run', '--night', night, file, check=False)
            harness.expect_equal(f'{label}, the mended night has the corrected total',
                                 cluster.session().rows(f'SELECT total FROM {night}_total'), [(20,)])


harness.main(reproduce)
