# Open: rank 1.
"""Lost data: one flipped bit in the leader's snapshot destroys a second member's good disk, and the catalog then never starts again.

Promise: docs/guarantees.md, the catalog survives "a minority of its members missing or on bad disks", and with three members "recovers by itself" from a
power cut with one bad disk. Here exactly one file on one disk is damaged.
Shown: B is paused and falls behind a snapshot. One bit of the snapshot file of the leader A flips. B goes on, is sent that file, replaces its own
snapshot and log with it, fails to load it, and sets its whole folder aside. If the power fails before B has got a good copy, A finds the damage too.
Two of three members are then blank, and the catalog refuses for good, although C has every confirmed write. Only a backup brings it back.
Cause (confirmed): the file's CRC32C is checked only by RaftSnapshotStorage.load, after Ratis has put the received file in place and purged the log.
Neither sender checks it: Ratis's LogAppender and RejoinLogSender.sendSnapshot compute their MD5 from the damaged bytes. The sender never learns of the
damage, and so sends the same file to every member that needs one.
Fix: verify the received file in RaftReplica.onInstallSnapshot or RatisStateMachine.pause before it replaces anything, and have a member whose own
snapshot fails the check write a new one from its state.
"""
import os
import time

from _raft import describe, fill_log, kill, leader, log, members, pause, resume, snapshots, start, wait_for, within
from harness import Session, cluster, expect, expect_equal, main

QUERY = 'SELECT k FROM t ORDER BY k'


def reproduce():
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        s = Session(url)
        s.run('CREATE TABLE t (k int)', 'CREATE TABLE filler (k int)', 'INSERT INTO t VALUES (1)')
        a = wait_for(lambda: leader(c), 20)
        b, third = [name for name in members(c) if name != a]
        pause(c, b)
        for _ in range(3):
            fill_log(s)
        s.run('INSERT INTO t VALUES (2)')
        time.sleep(1)
        expect_equal('both rows are there at first', s.outcome(QUERY), [(1,), (2,)])
        assert leader(c) == a, 'the leader changed'

        snapshot, = snapshots(c, a)
        with open(snapshot, 'r+b') as file:
            file.seek(os.path.getsize(snapshot) // 2)
            byte = file.read(1)[0]
            file.seek(-1, os.SEEK_CUR)
            file.write(bytes([byte ^ 1]))
        resume(c, b)
        spread = wait_for(lambda: os.path.exists(f'{c.dir}/{b}/damaged'), 10, 0.005)
        kill(c, *members(c))
        expect('the member with the good disk keeps its folder', not spread, f'{b} has set its log and snapshot aside')

        start(c, *members(c))
        outcome = within(30, lambda: Session(url).outcome(QUERY))
        expect('the catalog recovers from a power cut with one damaged file', outcome == [(1,), (2,)],
               f'{outcome}; {third} has {describe(c, third)}, and says: {log(c, third).strip().splitlines()[-1]}')


main(reproduce)
