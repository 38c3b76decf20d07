"""Broken promise: once one backup has filled its folder, every later `backup --keep 1` fails too, although the large table is gone.

The folder is full of files that no backup names, and no command deletes them. They lie among those of the good backup, so an
operator cannot tell them apart either. It needs root, to mount a small file system.

Promise: P111, a backup "can be run again if it breaks off", and P220.
Cause: ClusterBackup.run deletes unused files only in prune, after it has published. It could first delete those that neither a stored
backup nor the new state needs.
"""
import harness


def rows(count: int) -> str:
    """A query of about 16 stored bytes for each row."""
    return f'SELECT g AS id, md5(g::text) AS note FROM generate_series(1, {count}) g'


def reproduce() -> None:
    with harness.cluster(workers=2) as cluster, harness.small_disk(f'{cluster.scratch}/disk', 8) as disk:
        def error_of_backup() -> str:
            done = cluster.stowage('backup', f'{disk}/backups', '--keep', 1, check=False)
            return done.stderr.strip() if done.returncode else ''

        session = cluster.session()
        session.run(f'CREATE TABLE t AS {rows(50_000)}')
        assert not error_of_backup()
        session.run(f'INSERT INTO t {rows(50_000)}')
        harness.expect_equal('control: a backup of 1.6 MB fits a folder of 8 MB', error_of_backup(), '')

        session.run(f'CREATE TABLE large PARTITIONED BY HASH (id) PARTITIONS 128 AS {rows(800_000)}')
        assert error_of_backup(), 'a backup of 14 MB was not to fit'
        session.run('DROP TABLE large PURGE', f'INSERT INTO t {rows(50_000)}')
        harness.expect_equal('after the large table is dropped, a backup of 2.4 MB fits', error_of_backup(), '')


harness.main(reproduce)
