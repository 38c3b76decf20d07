"""Lost data: if the machine of a single member and of the coordinator comes back on an old disk when the workers first
start on this release, a confirmed INSERT is silently undone, although every worker still has its files.

Promise: docs/catalog.md: a single member's old disk "may lack confirmed writes. The catalog then stops".
Cause (read from the code): CatalogState.forgottenNumber no longer looks at the names of files, and a worker's folder
from an earlier release has no file `witnessed`. The same holds if that file is damaged.
Shown: the file is removed. With the launcher of an earlier release as its argument, the script has that write the folders.
"""
import contextlib
import glob
import os
import shutil
import sys
import time

import _raft
from harness import Session, cluster, expect, main

FOLDERS = ['catalog-0', 'coordinator-0']


def count_after_going_back(upgraded: bool) -> object:
    present = os.getcwd()
    with contextlib.chdir(os.path.dirname(sys.argv[1]) if upgraded and sys.argv[1:] else present), cluster() as c:
        url = c.url()
        c.session().run('CREATE TABLE t AS SELECT i FROM generate_series(1, 100) g(i)')
        c.stowage('down')
        for name in FOLDERS:
            shutil.copytree(f'{c.dir}/{name}', f'{c.scratch}/{name}')
        c.stowage('up')
        c.session().run('INSERT INTO t SELECT i FROM generate_series(101, 200) g(i)')
        c.stowage('down')
        for name in FOLDERS:
            _raft.empty(c, name)
            shutil.copytree(f'{c.scratch}/{name}', f'{c.dir}/{name}')
        if upgraded and not sys.argv[1:]:
            for path in glob.glob(f'{c.dir}/worker-*/witnessed'):
                os.remove(path)
        os.chdir(present)
        _raft.within(13, lambda: c.stowage('up', check=False, timeout=12))
        time.sleep(6)
        return _raft.within(45, lambda: Session(url).outcome('SELECT count(*) FROM t'))


def reproduce() -> None:
    for what, upgraded in (("control: with this release's", False), ("with an earlier release's", True)):
        got = count_after_going_back(upgraded)
        expect(f'{what} folders of workers, the loss is noticed', 'back in time' in str(got) or got == [(200,)], f'got {got}')


main(reproduce)
