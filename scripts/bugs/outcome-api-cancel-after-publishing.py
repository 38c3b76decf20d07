# Open: rank 2.
"""Broken promise: the job API reports an EXPLAIN ANALYZE of a write as cancelled, with 57014, after its rows have been published.

Promise: P21 and P28 of PROMISES.md. docs/guarantees.md, "Any other error: Failed or cancelled. Nothing was published, or ever will be."
docs/console.md says that a job which is asked to cancel "may succeed all the same", and is then `done`.
Shown: a client submits `EXPLAIN ANALYZE INSERT ...`, and its request to cancel arrives a moment too late. The job's state is `cancelled`,
the table has the row, and system.jobs says `done`. A plain INSERT is reported as `done`.
Cause (confirmed): gateway/.../jobapi/HttpJob.java, cancelUntilEnded, turns every job that is Ready into a failure with 57014, without
asking whether its statement has written anything.
Fix: when the statement has been published, let a cancellation leave the job ready, or end it as done.
"""
import base64
import json
import time
import urllib.request

from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, console = c.session(), c.status()['console']
        login = base64.b64encode(c.url().split('//')[1].split('@')[0].encode()).decode()

        def post(path, body=None):
            request = urllib.request.Request(f'{console}/api/jobs{path}', json.dumps(body).encode() if body else b'',
                                             {'Content-Type': 'application/json', 'Authorization': f'Basic {login}'})
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))

        s.run('CREATE TABLE t (i int)')
        for number, (what, prefix) in enumerate([('control: an INSERT', ''), ('an EXPLAIN ANALYZE of it', 'EXPLAIN ANALYZE ')]):
            handle, deadline = post('', {'sql': f'{prefix}INSERT INTO t VALUES ({number})'})['handle'], time.monotonic() + 60
            while not s.rows(f'SELECT i FROM t WHERE i = {number}'):
                assert time.monotonic() < deadline
                time.sleep(.1)
            post(f'/{handle}/cancel?wait=30')
            time.sleep(1)
            job = post(f'/{handle}/cancel?wait=30')
            expect(f'{what} that has been published is not reported as cancelled', job['state'] in ('done', 'ready'), job)


main(reproduce)
