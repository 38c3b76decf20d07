# Open: rank 1.
"""Lost data: a member whose log is gone can still count as intact, so two empty disks of three silently undo confirmed writes instead of stopping the catalog.

Promise: docs/catalog.md, "More empty folders than a minority stop the catalog". No disk here is old, so the admitted silent loss does not apply.
Shown: C is paused while A and B confirm an INSERT. Then A and B lose their logs, in one of three ways. If they are killed and their folders are emptied,
the catalog stops, as promised (the control). It goes on without the confirmed row, and without any error, in the other two:
1. Their disks fail and are replaced by empty ones while the processes run. They come back by themselves, as docs/catalog.md says that they do.
2. Their folders lose `raft` and keep `card`, and they are started twice.
Cause (confirmed): catalog/.../disk/CatalogMemberFolder.java. `open` decides once, from whether `raft` exists, that the member is blank, and does not write
that down. Ratis then makes a new `raft`, so the next start finds an intact member. CatalogServer.runMember starts Ratis again without opening the folder
again: requireWritable even creates it, and `blank` is still false in memory. The member answers UNPROVEN with an empty log.
Fix: at every start of Ratis, treat a member as blank if it has neither a snapshot nor a log entry, or no card, and write that to the card first.
"""
import resource
import shutil
import time

from _raft import empty, kill, leader, members, pause, pid, resume, start, wait_for, within
from harness import Session, cluster, expect, main

QUERY = 'SELECT k FROM t ORDER BY k'
UNLIMITED = (resource.RLIM_INFINITY, resource.RLIM_INFINITY)


def killed_and_emptied(c, pair, lagging, s):
    kill(c, *pair, lagging)
    for name in pair:
        empty(c, name)
    start(c, *pair, lagging)


def replaced_while_running(c, pair, lagging, s):
    kill(c, lagging)
    for name in pair:
        resource.prlimit(pid(c, name), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    within(3, lambda: s.run('CREATE TABLE makes_both_write (k int)'))
    pause(c, *pair)
    for name in pair:
        empty(c, name)
        resource.prlimit(pid(c, name), resource.RLIMIT_FSIZE, UNLIMITED)
    resume(c, *pair)
    start(c, lagging)


def log_lost_and_started_twice(c, pair, lagging, s):
    kill(c, *pair, lagging)
    for name in pair:
        shutil.rmtree(f'{c.dir}/{name}/raft')
    start(c, *pair)
    time.sleep(4)
    kill(c, *pair)
    start(c, *pair, lagging)


def attempt(lose_logs):
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        s = Session(url)
        s.run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        first = wait_for(lambda: leader(c), 20)
        lagging = next(name for name in members(c) if name != first)
        pause(c, lagging)
        s.run('INSERT INTO t VALUES (2)')
        lose_logs(c, [name for name in members(c) if name != lagging], lagging, s)
        outcome = within(15, lambda: Session(url).outcome(QUERY))
        expect(f'{lose_logs.__name__}: the catalog has the confirmed row, or refuses to answer', outcome == [(1,), (2,)] or isinstance(outcome, str),
               f'it answers {outcome}')


def reproduce():
    for lose_logs in killed_and_emptied, replaced_while_running, log_lost_and_started_twice:
        attempt(lose_logs)


main(reproduce)
