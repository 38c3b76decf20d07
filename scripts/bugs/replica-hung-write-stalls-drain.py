"""Hang: a drain never ends if the writes of another worker hang, although that one can read and a spare machine is there.

Promise: docs/guarantees.md: "If a worker cannot be reached or cannot write, another machine takes its copies."
Shown: writes to new files never return on one of five workers. Another worker is drained, and its files are to go to the one that hangs, among others.
Cause: a replica was written on a virtual thread, which kept the worker's only carrier. The worker then verified none of the files that it was to keep.
Needs a C compiler to run.
"""
import os
import subprocess
import tempfile

from _links import wait_for_three_copies
from _store import node
from harness import cluster, expect, expect_equal, main

# A process's writes to drafts wait while a file with its id exists.
HUNG_WRITES = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hang(int fd) {
  char flag[4096], link[64], path[4096] = "";
  snprintf(flag, sizeof flag, FOLDER "/%d", getpid());
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (access(flag, F_OK) || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".draft")) return;
  fclose(fopen(FOLDER "/struck", "w"));
  while (!access(flag, F_OK)) usleep(100000);
}
ssize_t write(int fd, const void *bytes, size_t count) {
  hang(fd);
  return ((ssize_t (*)(int, const void *, size_t)) dlsym(RTLD_NEXT, "write"))(fd, bytes, count);
}
'''


def reproduce():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', '-x', 'c', '-o', f'{folder}/hang.so', '-', '-ldl'], input=HUNG_WRITES, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/hang.so'
        with cluster(workers=5, layout_budget=0) as c:
            s = c.session()
            s.run('CREATE TABLE t PARTITIONED BY HASH (k) PARTITIONS 40 AS SELECT k FROM generate_series(1, 100000) AS g (k)')
            wait_for_three_copies(s, 't')
            flag = f'{folder}/{node(c, "worker-1")["pid"]}'
            open(flag, 'w').close()
            try:
                drained = c.stowage('drain', 'worker-0', check=False, timeout=240).returncode == 0
            except subprocess.TimeoutExpired:
                drained = False
            assert os.path.exists(f'{folder}/struck'), 'no write hung'
            expect('the drain ends', drained, 'it failed, or is still running after 240 s')
            os.remove(flag)
            expect_equal('all rows are there', s.outcome('SELECT count(*), sum(k) FROM t'), [(100000, 5000050000)])


main(reproduce)
