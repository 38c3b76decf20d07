"""Lost data: after a catalog restore, mending a night removes a row that another session added before the backup.

Backing up and restoring is also the documented way to change the catalog's members.

Promise: P131, a night that is run again "undoes nobody else's write", and P59.
Cause: the backup keeps the night's jobs but no history, and TableHistory.begin dates every table's rows by no job. NightRecords.versionsOf
leaves such versions out, so the table seems untouched since the night wrote it.
"""
import _backup
import harness


def reproduce() -> None:
    with harness.cluster(workers=2) as cluster:
        for night, label in (('plain', 'control: without a restore'), ('restored', 'after a restore')):
            file = f'{cluster.scratch}/{night}.sql'
            with open(file, 'w') as sql:
                sql.write(f'CREATE OR REPLACE TABLE {night}_ledger AS SELECT 0 AS amount;\n'
                          f'INSERT INTO {night}_ledger SELECT amount FROM {night}_fees;\n')
            cluster.session().run(f'CREATE TABLE {night}_fees AS SELECT 10 AS amount')
            cluster.stowage('run', '--night', night, file)
            cluster.session().run(f'INSERT INTO {night}_ledger VALUES (99)')
            if night == 'restored':
                cluster.stowage('catalog backup', f'{cluster.scratch}/backup')
                _backup.restore_catalog(cluster, f'{cluster.scratch}/backup')
            cluster.session().run(f'UPDATE {night}_fees SET amount = 20')
            cluster.stowage('run', '--night', night, file, check=False)
            harness.expect_equal(f"{label}, the mended night keeps the other session's row",
                                 cluster.session().rows(f'SELECT amount FROM {night}_ledger WHERE amount = 99'), [(99,)])


harness.main(reproduce)
