# Open: rank 3.
"""Broken promise: after a `stowage restore` has failed, the cluster works, but never deletes a file again, so COMPACT erases nothing.

COMPACT succeeds with no notice, and the tables that are dropped with PURGE fill the disks. Neither the error nor docs/backups.md
says so, and a restart does not end it.

Promise: P217, "When COMPACT returns, deleted rows and dropped columns are erased from every copy", and P114.
Cause: ClusterRestorer.begin suspends all garbage collection, and only finish, or `catalog resume`, resumes it. It could keep only the
files whose numbers are the backup's.
"""
import _backup
import _files
import _store
import harness

URL = 's3://b/backups'


def is_erased(cluster: harness.Cluster) -> bool:
    """Whether the files that had a deleted row leave the workers after a COMPACT."""
    session = cluster.session()
    before = _backup.data_files(cluster)
    session.run("CREATE TABLE people AS SELECT 'ann' AS name")
    files = _backup.data_files(cluster) - before
    assert files
    session.run("DELETE FROM people WHERE name = 'ann'", 'ALTER TABLE people COMPACT')
    return _store.wait_for(lambda: not files & _backup.data_files(cluster), 30)


def reproduce() -> None:
    store = _files.S3()
    with harness.cluster(workers=2) as source:
        store.create_location(source.session())
        source.session().run('CREATE TABLE t AS SELECT 1 AS a')
        source.stowage('backup', URL)
    for label, status in (('control: after a restore', None), ('after a failed restore', 403)):
        with harness.cluster(workers=2) as new:
            store.create_location(new.session())
            store.before = lambda operation, key, status=status: status if operation == 'GET' and '/files/' in key else None
            assert bool(new.stowage('restore', URL, check=False).returncode) == bool(status)
            new.stowage('down')
            new.stowage('up')
            harness.expect(f'{label}, COMPACT erases a deleted row', is_erased(new), 'its files are still on the workers')


harness.main(reproduce)
