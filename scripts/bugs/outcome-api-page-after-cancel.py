"""Broken promise: after a cancel that came too late, the job API answers a published EXPLAIN ANALYZE's fetch with the definite error 55000.

Promise: P21, P26 and P28 of docs/guarantees.md. The same page, "Any other error: Failed or cancelled. Nothing was published, or ever will be."
Shown: a client cancels `EXPLAIN ANALYZE INSERT ...`, is told that the job is `ready`, and so fetches page 0. It gets "the job has no page 0 to
fetch; wait until it is ready" with 55000, although the table has the row. The promise check met it with seed 201.
Cause (confirmed): gateway/.../jobapi/HttpJob.java, fail, ends a published job as Done without a page, on the cancel's own thread, and so
after the reply that said `ready`. `page` then finds neither rows nor a failure.
Fix: let a cancel leave a published job ready, or give a published job that loses its rows an empty last page.
"""
import base64
import json
import time
import urllib.error
import urllib.request

from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, console = c.session(), c.status()['console']
        login = base64.b64encode(c.url().split('//')[1].split('@')[0].encode()).decode()

        def call(method, path, body=None):
            request = urllib.request.Request(f'{console}/api/jobs{path}', body and json.dumps(body).encode(),
                                             {'Content-Type': 'application/json', 'Authorization': f'Basic {login}'}, method=method)
            try:
                return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
            except urllib.error.HTTPError as error:
                return json.load(error)

        s.run('CREATE TABLE t (i int)')
        for what, cancels in ('control: without a cancel', False), ('after a cancel', True):
            job = call('POST', '?wait=30', {'sql': 'EXPLAIN ANALYZE INSERT INTO t VALUES (1)'})
            assert job['state'] == 'ready', job
            if cancels:
                call('POST', f"/{job['handle']}/cancel")
                time.sleep(1)
            page = call('GET', f"/{job['handle']}/rows?page=0")
            expect(f'{what}, the fetch of a write that was ready and is published is no error', page.get('last'), page)


main(reproduce)
