# Open: rank 2.
"""Hang: a member whose log ends before its snapshot, after a kill during a snapshot's installation or one damaged entry, can take no entry again.

Promise: docs/guarantees.md, "Any process may crash", and three members go on with one down. docs/catalog.md, "A log with a damaged entry counts as an
old disk", from which a member catches up.
Shown: in case 1 a member is killed just after it has moved a received snapshot into place; no disk is bad. In case 2 one bit flips in an entry that its
snapshot already covers. The member is started again. It fails an append with "gap between entries", and stays at "catching up". In a longer run it
stayed there after the leader had purged those entries too. When another member goes down meanwhile, the catalog stops.
Cause (confirmed): Ratis's SegmentedRaftLog.loadLogSegments purges only closed segments when the log ends before the snapshot, and keeps the open one. The
next entry, at the snapshot's index plus one, is then appended to that segment and refused by LogSegment.verifyEntryIndex. The constructor of RaftReplica
checks for a log that starts after the snapshot, but not for one that ends before it. A power cut widens case 1, since Ratis does not sync the folder
after it closes and deletes the old segment.
From the code: one failed append fails all later ones (ServerImplUtils.NavigableIndices chains them), and RaftReplica does not count that as a failure.
Fix: before Ratis starts, delete the segments if their last readable entry is before the snapshot's, and restart Ratis after a failed append.
Case 1 needs a C compiler to run.
"""
import os
import re
import subprocess
import tempfile
import time

from _raft import describe, fill_log, kill, leader, log, members, pause, pid, resume, segments, snapshots, start, times_caught_up, wait_for, within
from harness import Session, cluster, expect, expect_equal, main

# The first process that moves a received snapshot into place while the file `kill` exists deletes that file and dies.
KILL_AFTER_RENAME = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  int result = ((int (*)(const char *, const char *)) dlsym(RTLD_NEXT, "rename"))(from, to);
  if (!strcmp(to + strlen(to) - 3, "/sm") && !unlink(FOLDER "/kill")) kill(getpid(), SIGKILL);
  return result;
}
'''


def killed_during_installation(c, s, victim, folder):
    pause(c, victim)
    for _ in range(3):
        fill_log(s)
    s.run('INSERT INTO filler VALUES (0)')
    open(f'{folder}/kill', 'w').close()
    resume(c, victim)
    assert wait_for(lambda: not pid(c, victim), 20), 'no snapshot was installed'
    time.sleep(0.5)


def damaged_entry(c, s, victim, folder):
    fill_log(s)
    s.run('INSERT INTO filler VALUES (0)')
    assert wait_for(lambda: snapshots(c, victim) or s.run('INSERT INTO filler VALUES (0)'), 20), 'no snapshot was taken'
    kill(c, victim)
    with open(segments(c, victim)[-1], 'r+b') as file:
        at = file.read().index('€€€'.encode())
        file.seek(at)
        file.write(bytes(['€'.encode()[0] ^ 1]))


def attempt(fault, folder):
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        s = Session(url)
        s.run('CREATE TABLE t (k int)', 'CREATE TABLE filler (k int)', 'INSERT INTO t VALUES (1)')
        first = wait_for(lambda: leader(c), 20)
        victim, other = [name for name in members(c) if name != first]
        fault(c, s, victim, folder)
        expect_equal(f'{fault.__name__}: the others go on', s.outcome('INSERT INTO t VALUES (2)'), None)
        before = times_caught_up(c, victim)
        start(c, victim)
        expect(f'{fault.__name__}: the member catches up', wait_for(lambda: times_caught_up(c, victim) > before, 12),
               f'it has {describe(c, victim)}, and logs {re.findall("gap between entries .*", log(c, victim))[-1:]}')
        kill(c, other)
        expect_equal(f'{fault.__name__}: the catalog then goes on with one member down', within(10, lambda: Session(url).outcome('SELECT sum(k) FROM t')), [(3,)])


def reproduce():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(['cc', '-shared', '-fPIC', f'-DFOLDER="{folder}"', '-x', 'c', '-o', f'{folder}/kill.so', '-', '-ldl'], input=KILL_AFTER_RENAME, text=True, check=True)
        os.environ['LD_PRELOAD'] = f'{folder}/kill.so'
        for fault in killed_during_installation, damaged_entry:
            attempt(fault, folder)


main(reproduce)
