# Open: rank 2.
"""Broken promise: a file that is down to one copy stays so, if the other members of its copyset are up but cannot take a copy.

Promise: docs/guarantees.md, "After a fault": "A file that is down to one copy is copied at once."
Shown: of six workers, two members of one copyset send heartbeats, but no other worker can call them. A table is written, and that
copyset's file gets its second copy on a spare, as it should. The spare then restarts without its files. Forty seconds later the
file still has one copy, although its holder reaches three healthy workers. One more lost disk loses a confirmed table. It is repaired only when
the links heal. Two members that cannot write, as when the disks of one copyset fill up together, have the same effect.
Cause: catalog/.../table/ReplicaRepairFinder.java, need, with coordinator/.../repair/ReplicaRepairer.java, reportEndedTransfers (the
effect is confirmed, the place is read from the code). A member that serves is counted as a copy to come, so no spare is offered.
The repairer forgets a failed transfer, and tries the same targets in every round. Only writers fall back on spares.
Fix: remember the targets that failed, and send a file that is down to one copy to any other machine that takes it.
"""
import os
import shutil
import signal
import time

from _links import cuttable_cluster, enter_namespace, wait_for, wait_for_three_copies, within
from harness import expect, expect_equal, main

WORKERS = 6


def reproduce():
    with cuttable_cluster(workers=WORKERS, worker_memory='300m') as (c, network):
        s = c.session()

        def holders(table):
            machines = s.rows('SELECT machines FROM system.partitions WHERE table_name = %s AND partition_index = 0', (table,))[0][0]
            return {int(name.split('-')[1]) for name in machines.split(',')}

        s.run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id FROM generate_series(1, 30000) g(i)')
        wait_for_three_copies(s, 't')
        writer, *unreachable = sorted(holders('t'))
        network.cut([(a, b) for a in range(WORKERS) for b in unreachable if a != b])
        expect_equal('a write while two workers cannot be called', within(120, s, 'CREATE TABLE saved PARTITIONED BY HASH (id) AS SELECT * FROM t'), None)
        expect('it has two copies', len(holders('saved')) >= 2, holders('saved'))

        victim = min(holders('saved') - {writer, *unreachable})
        os.kill(network.pids[victim], signal.SIGKILL)
        wait_for('the process to end', lambda: not os.path.exists(f'/proc/{network.pids[victim]}/fd/1'))
        shutil.rmtree(f'{c.dir}/worker-{victim}/files')
        c.stowage('up')

        def copies():
            return s.rows("SELECT min_copies FROM system.tables WHERE name = 'saved'")[0][0]

        def wait_for_copies(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline and copies() < 2:
                time.sleep(1)
            return copies() >= 2

        time.sleep(3)
        expect('every file has a second copy within 40 s', wait_for_copies(40), f'the first partition is only on worker {holders("saved")}')
        network.heal()
        expect('and it has one once the links are back', wait_for_copies(40), holders('saved'))


enter_namespace()
main(reproduce)
