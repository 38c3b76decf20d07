"""Lost data: a catalog member that restarts on an old disk beside an absent one rejoins without a confirmed write, if its
wall clock has been set back and the third member's machine was suspended.

Promise: P5, P12 and P58: wrong clocks may cost time, but never data that was confirmed.
Cause: a member's exclusion of a silent one was a lease. It ran out by that member's clocks, while the witness still vouched for it.
Needs root, nft and a C compiler.
"""
import contextlib
import os
import shutil
import subprocess
import tempfile
import time

import _raft
from _links import enter_namespace
from harness import Cluster, Session, cluster, expect_equal, main

# A process's monotonic clock lags once a file with its id exists, and its wall clock if WALL_LAGS is set.
LAGGING_CLOCKS = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static int lag(int is_wall) {
  if (is_wall) return getenv("WALL_LAGS") ? LAG : 0;
  char flag[4096];
  snprintf(flag, sizeof flag, FOLDER "/suspended-%d", getpid());
  return access(flag, F_OK) ? 0 : LAG;
}
static int (*read_clock)(clockid_t, struct timespec *);
static int (*wait_until)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
int clock_gettime(clockid_t clock, struct timespec *now) {
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int result = read_clock(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) now->tv_sec -= lag(clock == CLOCK_REALTIME);
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *end) {
  if (!wait_until) wait_until = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec real = {end->tv_sec + lag(end->tv_sec > 1000000000), end->tv_nsec};
  return wait_until(condition, mutex, &real);
}
'''
LAG = 35


def nft(commands: str) -> None:
    subprocess.run(['nft', '-f', '-'], check=True, text=True, input=commands)


def write_then_forget(c: Cluster, url: str, folder: str) -> None:
    """Members 0 and 2 confirm a write while 1 is suspended. Then 2 falls silent, and 0 comes back on its disk from before."""
    port = Session(url).rows("SELECT address FROM system.nodes WHERE name = 'catalog-1'")[0][0].split(':')[-1]
    _raft.pause(c, 'catalog-0', 'catalog-1')
    # What is sent to a suspended machine does not wait in its sockets.
    nft(f'table inet cut {{ set callers {{ type inet_service; flags dynamic; }}; chain arrived {{ type filter hook input priority 0; tcp dport {port} add @callers {{ tcp sport }} drop; }}; }}')
    suspended = time.monotonic()
    shutil.copytree(f'{c.dir}/catalog-0', f'{c.scratch}/old')
    _raft.resume(c, 'catalog-0', 'catalog-2')
    assert _raft.within(90, lambda: Session(url).outcome('INSERT INTO t VALUES (2)')) is None
    time.sleep(max(0, suspended + LAG - time.monotonic()))
    _raft.pause(c, 'catalog-2')
    _raft.kill(c, 'catalog-0')
    _raft.empty(c, 'catalog-0')
    shutil.move(f'{c.scratch}/old', f'{c.dir}/catalog-0')
    open(f'{folder}/suspended-{_raft.pid(c, "catalog-1")}', 'w').close()
    nft(f'flush chain inet cut arrived; add rule inet cut arrived tcp dport {port} tcp sport @callers reject with tcp reset')
    _raft.resume(c, 'catalog-1')
    os.environ['WALL_LAGS'] = 'yes'
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.stowage('up', '--only', 'catalog-0', timeout=30)
    del os.environ['WALL_LAGS']


def reproduce() -> None:
    enter_namespace()
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', f'-DLAG={LAG}', '-x', 'c', '-o', f'{folder}/lag.so', '-', '-ldl'],
                       input=LAGGING_CLOCKS, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/lag.so'
        with cluster(catalogs=3, workers=2, layout_budget=0) as c:
            url = c.url()
            Session(url).run('CREATE TABLE t AS SELECT 1 AS n')
            _raft.pause(c, 'catalog-2')
            time.sleep(15)
            before = _raft.times_caught_up(c, 'catalog-0')
            write_then_forget(c, url, folder)
            rejoined = _raft.wait_for(lambda: _raft.times_caught_up(c, 'catalog-0') > before, 15)
            expect_equal('the member on the old disk waits for the only one that has the write', rejoined, False)
            time.sleep(5)
            _raft.resume(c, 'catalog-2')
            expect_equal('the write is there', _raft.within(90, lambda: Session(url).outcome('SELECT count(*) FROM t')), [(2,)])


main(reproduce)
