# Open: rank 2.
"""Lost data: the job API answers "done" to BEGIN, ROLLBACK and SET, which do nothing there, and "cancelled" for a write that is published.

Promise: docs/console.md, on the states of a job, and docs/guarantees.md, "Any other error: Failed or cancelled. Nothing was published".
Shown:
1. A client posts a script one statement at a time: BEGIN, DELETE, ROLLBACK. All three are "done", with PostgreSQL's tags, and the rows
   are gone. After `SET search_path = trial` or `CREATE TEMPORARY TABLE t`, both "done", `DELETE FROM t` empties public.t.
2. `EXPLAIN ANALYZE INSERT` is published, and is then "ready". A cancel turns that into "cancelled" with 57014, and the row stays.
3. With both "key" and an empty "job_key" among the settings, the key is silently lost, and the job runs twice.
Cause (confirmed): gateway/.../jobapi/HttpJob.java. Each request has a session of its own, and execute refuses only COPY, cursors and
prepared statements. cancelUntilEnded fails any Ready job. HttpJobRequest.of puts "key" and "settings" into one map.
Fix: refuse what makes sense only within a session, with 0A000. End a published job as "done". Refuse a job_key among the settings beside "key".
"""
import base64
import json
import time
import urllib.error
import urllib.parse
import urllib.request

from _session import column
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        status, s = c.status(), c.session()
        login = base64.b64encode(f'admin:{urllib.parse.urlsplit(status["urls"][0]).password}'.encode()).decode()

        def call(method, path, body=None):
            request = urllib.request.Request(status['console'].rstrip('/') + path, method=method, data=body and json.dumps(body).encode(),
                                             headers={'Content-Type': 'application/json', 'Authorization': f'Basic {login}'})
            try:
                return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
            except urllib.error.HTTPError as error:
                return {'state': f'refused with {error.code}'}

        def post(sql, **more):
            return call('POST', '/api/jobs?wait=30', {'sql': sql, **more})

        def rows_after(*statements):
            s.run('CREATE OR REPLACE TABLE t AS SELECT 1 AS k')
            for sql in statements:
                if post(sql)['state'] != 'done':
                    break
            return column(s, 'SELECT k FROM t')

        s.run('CREATE SCHEMA trial', 'CREATE TABLE trial.t (k int)')
        expect_equal('control: a DELETE by itself', rows_after('DELETE FROM t'), [])
        for statements in (['BEGIN', 'DELETE FROM t', 'ROLLBACK'], ['SET search_path = trial', 'DELETE FROM t'],
                           ['CREATE TEMPORARY TABLE t (k int)', 'DELETE FROM t']):
            expect_equal(f'{"; ".join(statements)} keeps the rows of public.t, or is refused', rows_after(*statements), [1])

        s.run('TRUNCATE t')
        path = '/api/jobs/' + post('EXPLAIN ANALYZE INSERT INTO t VALUES (5)')['handle']
        call('POST', path + '/cancel')
        time.sleep(2)
        state, rows = call('GET', path)['state'], column(s, 'SELECT k FROM t')
        expect('a write that is published is not called cancelled', rows == [] or state not in ('cancelled', 'failed'), f'it is {state}, and t has {rows}')

        s.run('TRUNCATE t')
        for _ in range(2):
            post('INSERT INTO t VALUES (8)', key='once', settings={'job_key': ''})
        rows = column(s, 'SELECT k FROM t')
        expect('a job with a key runs at most once', len(rows) <= 1, f't has {rows}')


main(reproduce)
