# Open: rank 1.
"""Lost data: after one failover and one emptied member, a confirmed INSERT is gone, because a former leader passes on entries that were never committed.

Promise: the brief, "A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved."
docs/guarantees.md: the catalog survives a minority of its members on bad disks. Here one of three has one.
Shown: the leader A is cut off while sixty jobs are being submitted, so its log ends in entries that nobody else has. The others elect a leader, confirm
an INSERT and take a snapshot. A comes back and is sent that snapshot. Later C is replaced by an empty folder, and catches up from A. When C leads, the
confirmed row is missing, without any error, and the workers are told to delete every copy of its file.
With the argument `five` the same is shown on five members with pauses alone: no member is killed, and no disk is bad. That takes longer.
Cause (confirmed from the members' folders): Ratis's SegmentedRaftLog.onSnapshotInstalled drops the log only if it ends at or before the snapshot's index.
A's log is longer, so it keeps its uncommitted entries at the indexes that the snapshot covers. Raft requires that a log which does not contain the
snapshot's last entry is discarded whole. RaftReplica.onInstallSnapshot does not make up for that. A's own state is right, since it comes from the
snapshot, but its log reaches back to entry 0. So Ratis's LogAppender (and, from the code, RejoinLogSender.sendUpTo) sends the stale entries in place of the snapshot,
and the receiver applies them in place of the committed ones.
Fix: when a snapshot is installed, and again when a folder is loaded, discard every entry up to its index, and the rest too unless the log has the
snapshot's last entry with the same term.
"""
import sys
import threading
import time

from _raft import (data_files, describe, empty, fill_log, kill, leader, make_leader, members, pause, resume, snapshots, start, times_caught_up,
                   wait_for, within)
from harness import Session, cluster, expect, expect_equal, main

QUERY = 'SELECT k FROM t ORDER BY k'


def fail_over(c, url, a, others):
    """Leaves the leader `a` with uncommitted entries under a snapshot. Returns the files of the row that the others confirmed meanwhile."""
    s, other_url = Session(url), c.url(1)
    crowd = [Session(other_url) for _ in range(60)]
    for each in crowd:
        each.run('SELECT 1')

    # The leader takes commands that it cannot pass on. None of them is confirmed.
    pause(c, *others)
    for n, each in enumerate(crowd):
        threading.Thread(target=each.outcome, args=(f'CREATE TABLE never_confirmed_{n} (k int)',), daemon=True).start()
        time.sleep(0.05 if n == 0 else 0)
    time.sleep(1)
    pause(c, a)
    kill(c, 'coordinator-1')
    resume(c, *others)
    wait_for(lambda: leader(c) in others, 20)

    earlier = data_files(c)
    s.run('INSERT INTO t VALUES (2)')
    confirmed = data_files(c) - earlier
    fill_log(s)
    fill_log(s)
    s.run('INSERT INTO filler VALUES (0)')
    resume(c, a)
    assert wait_for(lambda: snapshots(c, a), 20), 'the former leader got no snapshot'
    s.run('INSERT INTO filler VALUES (0)')
    print(*(f'{name}: {describe(c, name)}' for name in members(c)), sep='\n')
    return confirmed


def elect_by_chance(c, name, write):
    for _ in range(25):
        now = wait_for(lambda: leader(c), 20)
        if now == name:
            return
        pause(c, now)
        wait_for(lambda: leader(c) not in (None, now), 20)
        resume(c, now)
        write()
    raise AssertionError(f'{name} was not elected')


def reproduce():
    five = sys.argv[1:] == ['five']
    with cluster(catalogs=5 if five else 3, coordinators=2, layout_budget=0) as c:
        url = c.url(0)
        Session(url).run('CREATE TABLE t (k int)', 'CREATE TABLE filler (k int)', 'INSERT INTO t VALUES (1)')
        a = wait_for(lambda: leader(c), 20)
        receiver, *rest = [name for name in members(c) if name != a]
        elect = elect_by_chance if five else make_leader

        def write():
            Session(url).run('INSERT INTO filler VALUES (0)')

        if five:
            pause(c, receiver)
        confirmed = fail_over(c, url, a, rest if five else [receiver, *rest])
        elect(c, a, write)
        expect_equal('both rows are there after the failover', Session(url).outcome(QUERY), [(1,), (2,)])

        if five:
            resume(c, receiver)
            time.sleep(3)
        # The replaced member catches up from the best log, so the third member is restarted a little behind A, on its good disk.
        # It may still be elected first and send its snapshot, so this is tried again in that case.
        for _ in range(0 if five else 4):
            pause(c, *rest)
            write()
            write()
            before = times_caught_up(c, receiver)
            kill(c, receiver, *rest)
            empty(c, receiver)
            start(c, receiver, *rest)
            assert wait_for(lambda: times_caught_up(c, receiver) > before, 40), 'the emptied member did not catch up'
            assert wait_for(lambda: all(node['state'] == 'up' for node in c.nodes('catalog')), 40)
            write()
            if not snapshots(c, receiver):
                break
        print(f'{receiver} has caught up: {describe(c, receiver)}')
        elect(c, receiver, write)
        expect_equal('both rows are there when that member leads', within(40, lambda: Session(url).outcome(QUERY)), [(1,), (2,)])
        expect('the workers keep the file of the confirmed row', not wait_for(lambda: not confirmed & data_files(c), 12), f'every copy of {confirmed} was deleted')


main(reproduce)
