# Open: rank 3.
"""Broken promise: a link between two workers that drops only large packets stalls a job for three minutes, where a link that is cut costs six seconds.

Promise: docs/guarantees.md, "On a full network": "A worker that cannot reach another for 6 seconds, on any of several connections, has that job's tasks
moved", and "A link that loses nearly every packet counts as cut."
Shown: between two of six workers, packets of more than 1,400 bytes are dropped, as with a wrong MTU. No row gets across. A write that needs a fraction
of a second is still running after a minute. Left alone, it succeeds after 180 s.
Cause (read from the code, and it fits the time): protocol/.../remote/WorkerConnection.java. Pings and probes are small, so they succeed and end the silence.
The call's own connection is closed as stalled after 20 s, and send repeats the call on a new one, MOST_RESENDS times: nine times 20 s.
Fix: count a link as cut when a call has stalled twice without one byte of its answer, or make a ping as large as a full packet.
"""
import subprocess

from _links import FIRST_GROUP, both_ways, cuttable_cluster, enter_namespace, wait_for_three_copies, within
from harness import expect_equal, main

WRITE = 'CREATE TABLE {} PARTITIONED BY HASH (ref) AS SELECT * FROM t'


def reproduce():
    with cuttable_cluster(workers=6, worker_memory='300m') as (c, network):
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, i * 7 % 300000 AS ref FROM generate_series(1, 300000) g(i)')
        wait_for_three_copies(s, 't')
        s.run(WRITE.format('before'))
        network.cut([])
        for caller, called in both_ways((0, 1)):
            for port in network.ports[called]:
                for end in 'dport', 'sport':
                    subprocess.run(['nft', f'add rule inet cuts arrived ct mark {FIRST_GROUP + caller} tcp {end} {port} meta length > 1400 counter drop'], check=True)
        expect_equal('a write ends within a minute while a link drops large packets', within(60, s, WRITE.format('narrow')), None)
        assert network.dropped() > 0, 'the filter dropped nothing'
        network.cut(both_ways((0, 1)))
        expect_equal('control: a write ends within a minute while that link is cut', within(60, s, WRITE.format('cut')), None)


enter_namespace()
main(reproduce)
