"""Wrong answer: without TLS, which is the default on loopback only, two changed bytes in a reply between workers can make a query leave out rows.

Promise: P6, "A missing or damaged file or block is an error or is read elsewhere. It is never an empty partition or other rows."
Shown: the promise check's fault `garbled blocks` writes 0x55 0xaa into a packet. Here it does so once, at the row count that a reply announces for its first partition.
Cause: a block has a checksum, but the message around it has none. The count now reads as 0, and StageShuffleInputs.senders leaves out a partition of no rows
although it has blocks, so ShuffleReadOperator never compares the two. Other bytes of that message gave the XX000 of seed 513.
Fix: a checksum of the whole message.
"""
import re
import subprocess
import time

from _links import cuttable_cluster, enter_namespace, wait_for_three_copies
from harness import expect, expect_equal, main

QUERY = 'SELECT count(*), sum(total) FROM (SELECT ref, sum(id) AS total FROM t GROUP BY ref) s'
RIGHT = [(300, 45150)]
# After the headers of TCP and of a frame, and 13 bytes of checksum, come a partition's tag and its length, and then its measure: a tag, a length of 5, and the tag of `rows`.
MEASURE, PLACES = 0x0a0508, (66, 67)


def reproduce():
    with cuttable_cluster() as (c, network):
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (id) PARTITIONS 3 AS SELECT i AS id, i * 7 % 300 AS ref FROM generate_series(1, 300) g(i)')
        wait_for_three_copies(s, 't')
        expect_equal('control: the answer without a fault', s.outcome(QUERY), RIGHT)
        network.cut([])
        ports = ', '.join(port for own in network.ports.values() for port in own)
        for at in PLACES:
            subprocess.run(['nft', f'add rule inet cuts arrived tcp sport {{ {ports} }} @th,{at * 8},24 {MEASURE} '
                                   f'numgen inc mod 1000000 0 counter @th,{(at + 2) * 8},16 set 0x55aa'], check=True)
        # A reply has its count at one of those places only usually, so the query is sent until the fault has struck.
        answers = [s.outcome(QUERY)]
        while network.dropped() == 0 and len(answers) < 60:
            time.sleep(0.5)
            answers.append(s.outcome(QUERY))
        assert network.dropped() > 0, 'no packet was changed'
        expect('the answers before the fault are right', all(answer == RIGHT for answer in answers[:-1]), answers)
        expect('the answer is right, or an error that names a fault', answers[-1] == RIGHT or re.match('58|XX001', str(answers[-1])), answers[-1])


enter_namespace()
main(reproduce)
