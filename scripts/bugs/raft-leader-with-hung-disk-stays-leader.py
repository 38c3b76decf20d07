"""Hang: a leader whose disk hangs stays leader, so nothing can be committed although two healthy members are running.

Promise: docs/guarantees.md, the catalog goes on with a minority of its members on bad disks.
Shown: the syncs of the leader's log never return. Ratis commits only what the leader has synced itself, and the leader's heartbeats go on.
Needs a C compiler to run.
"""
import os
import subprocess
import tempfile

from _raft import leader, pid, wait_for, within
from harness import Session, cluster, expect_equal, main

# The syncs of a process's log wait while a file with its id exists.
HUNG_SYNCS = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int fdatasync(int fd) {
  char flag[4096];
  snprintf(flag, sizeof flag, FOLDER "/%d", getpid());
  while (!access(flag, F_OK)) usleep(10000);
  return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
'''


def reproduce():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', '-x', 'c', '-o', f'{folder}/hang.so', '-', '-ldl'], input=HUNG_SYNCS, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/hang.so'
        with cluster(catalogs=3, layout_budget=0) as c:
            s = Session(c.url())
            s.run('CREATE TABLE t (k int)')
            flag = f'{folder}/{pid(c, wait_for(lambda: leader(c), 20))}'
            open(flag, 'w').close()
            expect_equal("a write is confirmed while the leader's disk hangs", within(50, lambda: s.outcome('INSERT INTO t VALUES (1)')), None)
            os.remove(flag)
            expect_equal('the row is there once', within(50, lambda: Session(c.url()).outcome('SELECT k FROM t')), [(1,)])


main(reproduce)
