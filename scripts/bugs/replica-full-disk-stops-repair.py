# Open: rank 2.
"""Broken promise: while one worker's disk is full, files that belong on it never get their third copy, although other machines have room.

Promise: docs/guarantees.md, "Disks may fill up. ... These cost time", "A full disk moves the work", a table has three copies "usually moments
later", and "A file that is down to one copy is copied at once."
Shown: five machines, of which one cannot write (its file size limit is 0, which gives the same refusals as a full disk). A table is written, and
min_copies stays 2 for good on an idle network, with a --copy-deadline of one second. Then a healthy machine dies. Files that are now down to one
copy stay so until the dead worker has lost its places, 20 seconds later, although two idle machines could take them.
Cause (confirmed): catalog/.../table/ReplicaRepairFinder.java, need: the targets are the copyset's members that are `up`, and a spare is chosen
only if sources and targets together are too few. coordinator/.../repair/RepairTransfer.java, copy forgets a refusal, so the same target is tried
every second for ever. Since the oldest 1,000 files are always listed first, such files can also keep all younger ones from being repaired.
Fix: let repair remember targets that refuse, and copy to a spare instead; or take a worker that cannot write out of the placement.
"""
import resource
import time

from _store import kill, min_copies, node, wait_for, workers_up
from harness import cluster, expect, main

ROWS = 'PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 10000) AS g (k)'


def reproduce():
    with cluster(workers=5, worker_memory='400m', layout_budget=0, copy_deadline=1) as c:
        s = c.session()
        s.run(f'CREATE TABLE control {ROWS}')
        expect('a table gets three copies while all disks have room', wait_for(lambda: min_copies(s, 'control') == 3, 20))

        resource.prlimit(node(c, 'worker-0')['pid'], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        s.run(f'CREATE TABLE t {ROWS}')
        expect('a table gets three copies while four of five machines have room', wait_for(lambda: min_copies(s, 't') == 3, 30),
               f'min_copies is still {min_copies(s, "t")} after 30 s')

        partner = min(s.rows("SELECT machines FROM system.partitions WHERE table_name = 't'"), key=lambda row: len(row[0]))[0]
        victim = 'worker-' + partner[partner.index('machine-') + len('machine-')]
        kill(c, victim)
        assert wait_for(lambda: victim not in workers_up(s), 30)
        time.sleep(1)
        expect('a file that is down to one copy is copied at once', wait_for(lambda: min_copies(s, 't') >= 2, 10),
               f'min_copies is still {min_copies(s, "t")} 10 s after the worker was declared dead')


main(reproduce)
