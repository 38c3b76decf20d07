"""Wrong answer: after a catalog restore, `run --night` says `done` with old results, although its input was corrected before the backup.

Backing up and restoring is also the documented way to change the catalog's members.

Promise: P130, a night that is run again repeats the jobs whose inputs have changed, and P59, "A backup restores the catalog as it was".
Cause: the backup keeps the night's jobs but no history, and TableHistory.begin dates every table's rows by no job. NightRecords.versionsOf
leaves such versions out. The backup could keep the entries of the current versions.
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
            cluster.stowage('run', '--night', night, file)
            harness.expect_equal(f'{label}, the mended night has the corrected total',
                                 cluster.session().rows(f'SELECT total FROM {night}_total'), [(20,)])


harness.main(reproduce)
