"""Broken promise: while the disk of the catalog's leader is full, backups of both kinds keep failing, although the other members are sound.

The log has room set aside, so that member goes on leading, and jobs succeed. It needs root, to mount small file systems.

Promise: P54, the catalog goes on without a minority of its members, and docs/catalog.md: a member whose write fails stops taking part.
Cause: CatalogBackupSource writes the image to the leader's own disk, and that failure does not make it step down.
"""
import os

import _raft
import harness


def reproduce() -> None:
    with harness.cluster_on_small_disks('catalog', 64, workers=2, catalogs=3) as cluster:
        cluster.session().run('CREATE TABLE t AS SELECT 1 AS a')
        leader = _raft.wait_for(lambda: _raft.leader(cluster), 20)
        follower = min(set(_raft.members(cluster)) - {leader})
        for member, label in ((follower, "control: with a follower's disk full"), (leader, "with the leader's disk full")):
            space, filler = os.statvfs(f'{cluster.dir}/{member}'), f'{cluster.dir}/{member}/other-program'
            with open(filler, 'wb') as file:
                os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize)
            cluster.session().run('INSERT INTO t VALUES (2)')
            for command, target in (('catalog backup', 'file'), ('backup', 'folder')):
                tries = [cluster.stowage(command, f'{cluster.scratch}/{target}', check=False) for _ in range(3)]
                harness.expect(f'{label}, one of three runs of `{command}` succeeds',
                               any(each.returncode == 0 for each in tries), tries[-1].stderr.strip())
            os.remove(filler)


harness.main(reproduce)
