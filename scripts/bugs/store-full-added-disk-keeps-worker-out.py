# Open: rank 3.
"""Broken promise: a worker never joins again if a disk that was added to it is full, although its other disk is sound.

It needs root, to mount a small file system.

Promise: P97, "A worker gives up one failed disk of several and goes on", and P275.
Cause: JoinedCatalogIdentityFile.remember throws if any one disk cannot take the file `origin`, and joining waits for it.
"""
import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator

import _store
import harness


@contextlib.contextmanager
def small_disk(path: str) -> Iterator[str]:
    os.mkdir(path)
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=32m', 'tmpfs', path], check=True)
    try:
        yield path
    finally:
        subprocess.run(['umount', '--lazy', path], check=True)


def reproduce() -> None:
    with (harness.cluster(workers=2) as cluster, small_disk(f'{cluster.scratch}/disk') as disk,
          _store.extra_workers(cluster) as start):
        session = cluster.session()

        def becomes(name: str, up: bool) -> bool:
            return _store.wait_for(lambda: (name in _store.workers_up(session)) == up, 40)

        for name, label in (('roomy', 'control: with an added disk that has room'), ('full', 'with an added disk that is full')):
            first = start(name, name, f'{cluster.scratch}/{name}')
            assert becomes(name, up=True)
            os.killpg(first.pid, signal.SIGKILL)
            assert becomes(name, up=False)
            if name == 'full':
                space = os.statvfs(disk)
                with open(f'{disk}/other-program', 'wb') as file:
                    os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize)
            start(name, name, f'{cluster.scratch}/{name},{disk}/{name}')
            joined = becomes(name, up=True)
            with open(f'{cluster.scratch}/{name}.log') as log:
                harness.expect(f'{label}, the worker joins', joined, log.read()[-300:])


harness.main(reproduce)
