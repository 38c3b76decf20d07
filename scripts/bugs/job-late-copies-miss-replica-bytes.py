# Open: rank 3, by a race.
"""Broken promise: `replica_bytes` leaves out a third copy that a worker was to compute, if that fails and the copy is sent after the job has ended.

Promise: docs/sql.md: `replica_bytes` is the "output copies that are sent, those still to come included".
Cause: a task reports its figures once it has two copies, and the job's record is final when its statement returns (P27).
"""
import contextlib
import glob
import os
import re
import urllib.request

from _store import wait_for
from harness import cluster, expect, main

os.environ['STOWAGE_COMPUTED_COPIES'] = 'always'
COPY = 'CREATE TABLE u AS SELECT k, md5(v) AS v FROM t'


def computed_by(pid: int) -> float:
    with open(f'/proc/{pid}/cmdline') as file:
        address, = re.findall(r'http=([\d.]+:\d+)', file.read())
    with urllib.request.urlopen(f'http://{address}/metrics') as page:
        return float(re.findall(r'^stowage_computed_copy_bytes_total (.*)', page.read().decode(), re.MULTILINE)[0])


def reproduce() -> None:
    with cluster(layout_budget=0) as c:
        s, workers = c.session(), [node['pid'] for node in c.nodes('worker')]

        def bytes_when_whole(table: str) -> int:
            whole = wait_for(lambda: s.rows('SELECT bytes FROM system.tables WHERE name = %s AND min_copies = 3', (table,)), 180, 0.5)
            return whole[0][0]
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) PARTITIONS 12 AS SELECT k, md5(k::text) AS v FROM generate_series(1, 600000) k')
        bytes_when_whole('t')
        before = sum(map(computed_by, workers))
        # So this worker can compute none of its copies.
        for path in glob.glob(f'{c.dir}/worker-2/files/*.parquet'):
            with contextlib.suppress(FileNotFoundError), open(path, 'r+b') as file:
                file.seek(os.path.getsize(path) // 2)
                file.write(b'damage')
        s.run(COPY)
        sent = 2 * bytes_when_whole('u') - (sum(map(computed_by, workers)) - before)
        (counted,), = s.rows('SELECT replica_bytes FROM system.jobs WHERE sql_text = %s', (COPY,))
        expect('every copy that was sent is counted', counted >= 0.9 * sent, f'{counted:,} of {sent:,.0f} bytes')


main(reproduce)
