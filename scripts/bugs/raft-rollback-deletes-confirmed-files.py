# Open: rank 1.
"""Lost data: a catalog that has gone back in time answers without confirmed rows, and then has the workers delete them, although every worker can prove it wrong.

Promise: the brief, "A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved."
docs/catalog.md admits the loss "without notice", on the ground that "Old disks cannot be recognised". They can: the workers hold files, and
incarnations, whose numbers the catalog has not given out yet, and the catalog looks at exactly that comparison.
Shown: three members. C is paused while A and B confirm twenty INSERTs. The power fails; A comes back on an earlier copy of its folder and B on an empty one.
The catalog answers with one row of 21 and no error. Ordinary jobs then use the same attempt numbers
again, and as the sequence passes them the workers delete every copy. A single member on an old disk runs the same code. Unlike `catalog restore`,
this does not suspend the collection of garbage.
Cause (confirmed): catalog/.../state/ReplicaTracker.java. applyInventory ignores files from the future, and garbage spares a file only until
sequence.last() reaches its attempt. Nodes send the catalog's origin with each request, but not the highest sequence number that they have seen.
Fix: have workers and coordinators present the highest number that they know of. If the leader's sequence is below it, stop the catalog as for a wrong
origin, until an operator accepts the loss; then move the sequence past it and suspend the collection of garbage, as a restore does.
"""
import shutil
import time

from _raft import data_files, empty, kill, leader, members, pause, resume, start, wait_for, within
from harness import Session, cluster, expect, expect_equal, main

QUERY = 'SELECT count(*) FROM t'


def reproduce():
    with cluster(catalogs=3, layout_budget=0) as c:
        url = c.url()
        s = Session(url)
        s.run('CREATE TABLE t (k int)', 'CREATE TABLE other (k int)', 'INSERT INTO t VALUES (0)')
        a = wait_for(lambda: leader(c), 20)
        b, lagging = [name for name in members(c) if name != a]
        pause(c, lagging, a)
        shutil.copytree(f'{c.dir}/{a}', f'{c.scratch}/old')
        resume(c, a)
        earlier = data_files(c)
        for k in range(1, 21):
            s.run(f'INSERT INTO t VALUES ({k})')
        confirmed = data_files(c) - earlier
        expect_equal('all rows are there at first', s.outcome(QUERY), [(21,)])

        everyone = [node['name'] for node in c.nodes()]
        kill(c, *everyone)
        empty(c, a)
        shutil.move(f'{c.scratch}/old', f'{c.dir}/{a}')
        empty(c, b)
        start(c, *everyone)
        time.sleep(3)

        for _ in range(5):
            outcome = within(10, lambda: Session(url).outcome(QUERY))
            if not isinstance(outcome, str):
                break
            print(f'refused: {outcome}')
            time.sleep(2)
        expect('the catalog has all confirmed rows, or refuses to answer', outcome == [(21,)] or isinstance(outcome, str), f'it answers {outcome}')
        within(20, lambda: [Session(url).outcome('SELECT count(*) FROM other') for _ in range(80)])
        wait_for(lambda: not confirmed & data_files(c), 15)
        left = confirmed & data_files(c)
        expect('the workers keep the files of the confirmed rows', left == confirmed, f'{len(left)} of {len(confirmed)} files are left on any worker')


main(reproduce)
