# Open: rank 3.
"""Lost data: after a catalog backup of version 4 is restored, newer tables' files are deleted although nobody ran `catalog resume`.

It takes `upgrade --finalize` and the next `catalog backup`. A newer, named backup can then no longer be restored.

Promise: P59, "workers keep newer files until `catalog resume`".
Cause: the migration's ReplicaTracker.startPinningBackups takes the restore's suspension for that of a backup of version 4, and turns
it into keptUpTo, which the next backup clears.
"""
import glob
import shutil

import _backup
import _store
import harness


def restore_without_resuming(cluster: harness.Cluster, file: str) -> None:
    cluster.stowage('down')
    for member in glob.glob(f'{cluster.dir}/catalog-*'):
        shutil.rmtree(member)
    cluster.stowage('catalog restore', file)
    cluster.stowage('up')


def rows_of_newer_table(version: int) -> list | str:
    with harness.cluster(recorded_version=version) as cluster:
        before = _backup.data_files(cluster)
        cluster.session().run('CREATE TABLE newer AS SELECT 1 AS a')
        files = _backup.data_files(cluster) - before
        cluster.stowage('catalog backup', f'{cluster.scratch}/newer', '--name', 'newer')
        restore_without_resuming(cluster, f'{cluster.dir}/backup')
        cluster.stowage('upgrade', '--finalize')
        cluster.stowage('catalog backup', f'{cluster.scratch}/nightly')
        _store.wait_for(lambda: not files & _backup.data_files(cluster), 25)
        restore_without_resuming(cluster, f'{cluster.scratch}/newer')
        return cluster.session().outcome('SELECT a FROM newer')


def reproduce() -> None:
    harness.expect_equal('control: newer files outlast the restore of a backup of version 5', rows_of_newer_table(5), [(1,)])
    harness.expect_equal('newer files outlast the restore of a backup of version 4', rows_of_newer_table(4), [(1,)])


harness.main(reproduce)
