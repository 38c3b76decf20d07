# Open: rank 2.
"""Broken promise: planning a query of a folder with some thousands of Parquet files takes far more than 3 seconds.

Promise: the brief: "Planning must stay under 3 seconds per job". journal/README.md lists the breach as an open problem.
Shown: a store answers each request for a file after 50 ms, as a remote one does. EXPLAIN over 3,000 small files makes at least one request for each, 32 at a time,
which cannot take less than 4.7 s on any machine. That is so even if WHERE keeps one folder of a hundred. With all columns declared it opens 32 files.
Cause (confirmed): coordinator/.../external/ExternalSchemaInference.java, of, reads every footer on the coordinator while the statement is bound.
Fix: bound what planning opens, and let the workers check the other files' columns as they read them. A clear refusal that asks for `columns` would do too.
"""
import struct
import time

from _files import INT32, S3, parquet
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, store, requests = c.session(), S3(), []
        store.create_location(s)
        for number in range(3000):
            store.objects[f'scans/day={number % 100}/{number}.parquet'] = parquet(1, [('id', INT32, struct.pack('<i', number), {})])
        s.run("SELECT count(*) FROM read_parquet('s3://b/scans/day=99')")
        store.before = lambda operation, key: requests.append(key) or time.sleep(0.05)

        def explain(options):
            requests.clear()
            start = time.monotonic()
            outcome = s.outcome(f"EXPLAIN SELECT sum(id) FROM read_parquet('s3://b/scans'{options}) WHERE day = 7")
            return outcome, time.monotonic() - start

        outcome, seconds = explain(", columns => 'id INTEGER, day INTEGER'")
        expect('control: with all columns declared, few files are opened', not isinstance(outcome, str) and len(requests) < 500, (outcome, len(requests)))
        outcome, seconds = explain('')
        # Few requests show that a slow run is the machine's fault.
        expect('planning ends within 3 s', seconds < 3 or len(requests) < 1000, f'{seconds:.1f} s and {len(requests)} requests')


main(reproduce)
