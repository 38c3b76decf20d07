# Open: rank 3.
"""Hang: of three members, one that crashes less than a minute after another has fallen silent, or after that one's disk has
begun to hang, does not vote again until the other is back.

Promise: P54, docs/guarantees.md: the catalog goes on with a minority of its members missing or on bad disks.
Cause: the third member cannot rule out that the two went on without it, and that the restarted one has an old disk.
journal/member-exclusion.md says why a silent member is not excluded sooner. The case of a full disk is fixed, and asserted.
Needs a C compiler to run.
"""
import itertools
import os
import subprocess
import tempfile
import time

import _raft
from harness import Cluster, Session, cluster, expect_equal, main

# A process's syncs hang or fail while a file with its id exists.
BAD_SYNCS = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <unistd.h>
static int is(const char *fault) {
  char flag[4096];
  snprintf(flag, sizeof flag, FOLDER "/%s-%d", fault, getpid());
  return !access(flag, F_OK);
}
static int pass(const char *call, int fd) {
  while (is("hung")) usleep(10000);
  if (is("full")) { errno = ENOSPC; return -1; }
  return ((int (*)(int)) dlsym(RTLD_NEXT, call))(fd);
}
int fsync(int fd) { return pass("fsync", fd); }
int fdatasync(int fd) { return pass("fdatasync", fd); }
'''
keys = itertools.count()
confirmed: list[int] = []


def insert(url: str, key: int) -> object:
    outcome = Session(url).outcome(f'INSERT INTO t VALUES ({key})')
    if outcome is None:
        confirmed.append(key)
    return outcome


def write(url: str) -> object:
    return _raft.within(40, lambda: insert(url, next(keys)))


def assert_no_write_is_lost(url: str) -> None:
    wanted = {(key,) for key in confirmed}
    stored = _raft.within(40, lambda: Session(url).outcome('SELECT k FROM t'))
    print(f'confirmed {wanted}, stored {stored}')
    assert isinstance(stored, list) and wanted <= set(stored) and len(set(stored)) == len(stored), 'each confirmed write is stored once'


def write_after_restart(c: Cluster, url: str, seconds: int) -> object:
    assert write(url) is None
    time.sleep(seconds)
    _raft.kill(c, 'catalog-0')
    _raft.empty(c, 'catalog-0')
    _raft.start(c, 'catalog-0')
    return write(url)


def await_all(c: Cluster) -> None:
    assert _raft.wait_for(lambda: all(node['state'] == 'up' for node in c.nodes()), 60, 1)


def write_beside_bad_disk(c: Cluster, url: str, fault: str, seconds: int) -> object:
    flag = f'{fault}-{_raft.pid(c, "catalog-2")}'
    open(flag, 'w').close()
    outcome = write_after_restart(c, url, seconds)
    os.remove(flag)
    await_all(c)
    return outcome


def reproduce() -> None:
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', '-x', 'c', '-o', f'{folder}/bad.so', '-', '-ldl'], input=BAD_SYNCS, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/bad.so'
        with cluster(catalogs=3, workers=2, layout_budget=0) as c:
            url = c.url()
            Session(url).run('CREATE TABLE t (k int)')
            assert write_beside_bad_disk(c, url, f'{folder}/full', 5) is None, 'a member restarts beside one whose disk is full'
            beside_hung = write_beside_bad_disk(c, url, f'{folder}/hung', 25)
            _raft.pause(c, 'catalog-2')
            beside_silent = write_after_restart(c, url, 15)
            _raft.resume(c, 'catalog-2')
            await_all(c)
            assert_no_write_is_lost(url)
            # Last, since no assertion after a failed check can fail the build.
            expect_equal('a member restarts beside one whose disk hangs', beside_hung, None)
            expect_equal('and beside one that has been silent for 15 s', beside_silent, None)


main(reproduce)
