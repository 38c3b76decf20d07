"""Broken promise: `stowage restore` fails every time if one worker of four has a full disk, although the other three have ample room.

It needs root, to mount a small file system.

Promise: P275, the writes of a worker that cannot write move, and P221.
Cause: in each round, ClusterRestore.download has TableRelocator choose the same two holders, whatever they have answered. Jobs and
repair choose a stand-in.
"""
import os

import _store
import harness


def restored_rows(backups: str, full: bool) -> list | str:
    with harness.cluster() as new, harness.small_disk(f'{new.scratch}/disk', 32) as disk, _store.extra_workers(new) as start:
        session = new.session()
        start('small', 'fourth', f'{disk}/worker')
        assert _store.wait_for(lambda: len(_store.workers_up(session)) == 4, 60)
        if full:
            space = os.statvfs(disk)
            with open(f'{disk}/other-program', 'wb') as file:
                os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize)
        restore = new.stowage('restore', backups, check=False)
        return restore.stderr.strip() if restore.returncode else session.outcome('SELECT sum(id) FROM t')


def reproduce() -> None:
    with harness.cluster(workers=4) as source:
        backups = f'{source.scratch}/backups'
        source.session().run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT g AS id FROM generate_series(1, 1000) g')
        source.stowage('backup', backups)
        source.stowage('down')
        harness.expect_equal('control: it restores into four workers with room', restored_rows(backups, False), [(500500,)])
        harness.expect_equal('it restores although one of them is full', restored_rows(backups, True), [(500500,)])


harness.main(reproduce)
