# Open: rank 2.
"""Crash: an ordinary user kills the coordinator by sending long statements to the job API, one after another.

Promise: docs/console.md: jobs are "under the limits on sessions and their memory", by which one user holds at most an eighth of the heap (docs/security.md).
Shown: POST /api/jobs with a statement of 250 KB that does nothing. Each job ends at once. The coordinator keeps 2,000 ended jobs for
five minutes, and each keeps half a megabyte, so a coordinator of 1 GB exited with OutOfMemoryError at the 1,578th. The default of `stowage up` begins at 640 MB.
Cause: gateway/jobapi/HttpJob.java, end, releases the statement's bytes from the session's memory, but the ended job keeps its ClientSession. That reaches
the whole text through OpenStatements.active, StatementCancellation.job and the JobCatalogClient's submission. The crash is confirmed; what holds the memory is read from the code.
Fix: let an ended job keep only its id and its outcome, and drop its session.
"""
import base64
import http.client
import json
import time

from _security import PASSWORD, is_running, log_of, users
from harness import cluster, expect, expect_equal, main

# One letter beyond Latin-1 makes Java keep two bytes for each.
JOB = json.dumps({'sql': 'DROP TABLE /* \u20ac' + 'y' * 250000 + ' */ IF EXISTS nothing'})


def reproduce():
    with cluster(coordinator_memory='400m') as c:
        users(c, 'mal')
        pid = c.nodes('coordinator')[0]['pid']
        connection = http.client.HTTPConnection('127.0.0.1', int(c.status()['console'].rsplit(':', 1)[1]), timeout=60)

        def post(path, authorization, body=None):
            connection.request('POST', path, body, {'Authorization': authorization, 'Content-Type': 'application/json'})
            return json.load(connection.getresponse())
        token = 'Bearer ' + post('/api/tokens', 'Basic ' + base64.b64encode(f'mal:{PASSWORD}'.encode()).decode())['token']
        expect_equal('control: the job runs', post('/api/jobs?wait=30', token, JOB)['state'], 'done')

        try:
            for sent in range(1, 1001):
                post('/api/jobs?wait=30', token, JOB)
        except OSError:
            time.sleep(2)
        expect('the coordinator outlives the ended jobs', is_running(pid), f'it exited after {sent}: {log_of(c, "coordinator-0").strip()[-62:]}')


main(reproduce)
