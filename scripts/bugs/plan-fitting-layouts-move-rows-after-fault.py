# Open: rank 3, by a race.
"""Broken promise: a join over fitting layouts moves some partitions if one table was written during a fault, and another worker fails before repair has caught up.

Promise: P30, "tables with fitting layouts are joined, grouped and ranked with no exchange".
Cause: no worker that answers holds both inputs of those partitions. The job can only move them, wait or fail, and P50 wants it to go on.
"""
import os
import signal

from harness import Session, cluster, expect, main

TABLE = 'CREATE TABLE {} PARTITIONED BY HASH (k) PARTITIONS 16 AS SELECT k FROM generate_series(1, 300000) k'


def bytes_to_join(session: Session, table: str) -> int:
    query = f'SELECT count(*) FROM a JOIN {table} USING (k)'
    assert session.rows(query) == [(300000,)]
    return session.rows('SELECT shuffled_bytes FROM system.jobs WHERE sql_text = %s', [query])[0][0]


def reproduce() -> None:
    with cluster(workers=4, layout_budget=0) as c:
        s, pids = c.session(), [node['pid'] for node in c.nodes('worker')]
        s.run(TABLE.format('a'), TABLE.format('calm'))
        expect('control: without a fault no rows move', bytes_to_join(s, 'calm') < 1000)
        for pid in pids[:2]:
            os.kill(pid, signal.SIGSTOP)
        try:
            s.run(TABLE.format('b'))
        finally:
            for pid in pids[:2]:
                os.kill(pid, signal.SIGCONT)
        os.kill(pids[2], signal.SIGKILL)
        moved = bytes_to_join(s, 'b')
        expect('nor do they after one', moved < 1000, f'{moved:,} bytes moved')


main(reproduce)
