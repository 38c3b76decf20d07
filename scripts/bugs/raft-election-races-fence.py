# Open: rank 2.
"""Hang: a member that stands for election while another message raises its term stops itself with a false disk error, which can stop the catalog.

Promise: docs/guarantees.md, a catalog of three "goes on with" one member down, and only "a member that cannot write leaves the group".
Shown: no write fails in either case; syncs are only slow.
1. The leader of three members dies, and the disk of the first candidate stalls for four seconds, once. That member logs "this catalog member has stopped
until it can start again: NoSuchFileException: raft-meta.tmp". It then needs all three to rejoin, so the catalog is down until the dead machine is back.
2. A lone member whose syncs take 200 ms logs the same at many starts, and recovers a second later. This was seen once on an ordinary disk.
Cause (confirmed, also from the byte code of Ratis 3.3.0): LeaderElection.askForVotes holds `synchronized (server)`, but that field is a ServerInterface
wrapper, and not the RaftServerImpl on which appendEntries and requestVote synchronize. So ServerState.initElection writes raft-meta.tmp at the same time as
RaftReplica.fence or onRequestVote does. One renames the file, and the other's rename fails. RaftReplica.noteIfFromDisk takes that for a bad disk.
A lone member meets this at start because it elects itself 150 to 400 ms after loading, without waiting for its rejoin.
Fix: serialize the writers of that file, for instance with a Ratis that locks the server there. Needs a C compiler to run.
"""
import os
import subprocess
import tempfile
import time

from _raft import kill, leader, log, members, start, times_caught_up, wait_for, within
from harness import Session, cluster, expect, expect_equal, main

# While the file `slow` exists, syncs of the term file and the card take 200 ms. The first process to find the file `stall` deletes it, and its syncs
# of those files then wait until four seconds later, and end in the order in which they began.
SLOW_SYNCS = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static long until;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
int fsync(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "raft-meta.tmp") || strstr(path, "card.new"))) {
    if (!access(FOLDER "/slow", F_OK)) usleep(200000);
    if (!unlink(FOLDER "/stall")) until = now() + 4000;
    if (now() < until) for (long end = __sync_add_and_fetch(&until, 100); now() < end;) usleep(1000);
  }
  return ((int (*)(int)) dlsym(RTLD_NEXT, "fsync"))(fd);
}
'''


def self_inflicted_stops(c):
    return [line for name in members(c) for line in log(c, name).splitlines() if 'member has stopped' in line]


def failover(folder, stall):
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        Session(url).run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        dead = wait_for(lambda: leader(c), 20)
        if stall:
            open(f'{folder}/stall', 'w').close()
        kill(c, dead)
        time.sleep(6 if stall else 0)
        outcome = within(20, lambda: Session(url).outcome('SELECT k FROM t'))
        expect(f'two of three members go on {"after a stalled sync" if stall else "without their leader"}', outcome == [(1,)],
               f'{outcome}; {self_inflicted_stops(c)[:1]}')


def lone_member(folder):
    with cluster(layout_budget=0) as c:
        c.session().run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        open(f'{folder}/slow', 'w').close()
        for _ in range(3):
            before = times_caught_up(c, 'catalog-0')
            kill(c, 'catalog-0')
            start(c, 'catalog-0')
            wait_for(lambda: times_caught_up(c, 'catalog-0') > before, 20)
        stops = self_inflicted_stops(c)
        expect('a lone member with a slow disk does not stop itself', not stops, f'{len(stops)} times in 3 starts, as in {stops[:1]}')
        expect_equal('the row is there', c.session().outcome('SELECT k FROM t'), [(1,)])


def reproduce():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', '-x', 'c', '-o', f'{folder}/slow.so', '-', '-ldl'], input=SLOW_SYNCS, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/slow.so'
        failover(folder, stall=False)
        failover(folder, stall=True)
        lone_member(folder)


main(reproduce)
