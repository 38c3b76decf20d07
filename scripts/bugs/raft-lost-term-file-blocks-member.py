# Open: rank 2.
"""Hang: a member that has lost its file `raft-meta` never starts again, so one bad disk of three keeps the catalog down after a power cut.

Promise: docs/guarantees.md, three members recover by themselves from a power cut with one bad disk. docs/catalog.md, "A snapshot or log that cannot be
loaded at all is moved to `damaged` in the member's folder, and the member starts empty."
Shown: all members are killed. If one's raft-meta is overwritten with zeros, the catalog recovers (the control). If the file is gone, as after a check of the
file system, that member logs "Failed to load Storage Directory ...: NOT_FORMATTED" once a second for ever, and the other two wait for it.
Cause (confirmed): RaftReplica.explain takes only certain classes and parsers for signs of damage. RaftStorageImpl's plain IOException is not among them, so
CatalogServer.load treats it as a disk that may get better. RaftTermFileRepair.restoreIfEmpty repairs an empty file, but not a missing one.
Fix: restore a missing term file like an empty one whenever the folder has a log or a snapshot.
"""
import glob
import os

from _raft import kill, log, members, start, wait_for, within
from harness import Session, cluster, expect, main


def overwrite(path):
    with open(path, 'r+b') as file:
        file.write(bytes(os.path.getsize(path)))


def reproduce():
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        Session(url).run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        for damage in overwrite, os.remove:
            assert wait_for(lambda: all(node['state'] == 'up' for node in c.nodes('catalog')), 30)
            kill(c, *members(c))
            damage(*glob.glob(f'{c.dir}/catalog-1/raft/*/current/raft-meta'))
            start(c, *members(c))
            outcome = within(25, lambda: Session(url).outcome('SELECT k FROM t'))
            reasons = [line for line in log(c, 'catalog-1').splitlines() if 'member has stopped' in line]
            expect(f'the catalog recovers after {damage.__name__}', outcome == [(1,)], f'{outcome}; {reasons[-1:]}')


main(reproduce)
