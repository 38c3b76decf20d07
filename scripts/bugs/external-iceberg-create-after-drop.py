# Open: rank 3, by a race.
"""Broken promise: in a REST catalog that does not let Stowage register tables, a dead or paused coordinator's late commit of an Iceberg CREATE TABLE creates the table again, if it arrives after that was created and dropped.

Promise: docs/guarantees.md: an attempt that was taken over publishes nothing else.
Shown: the commit is delayed, and its coordinator is killed. Another finishes the job, another engine drops the table, and the commit arrives.
Cause: the only condition that an Iceberg catalog checks for a new table is that its name is free, and it keeps no trace of a dropped one.
Fix: none is possible by creating alone. Elsewhere the table is registered from a file that is then deleted, or in a JDBC catalog renamed.
"""
import http.server
import json
import threading
import time
import uuid

from _files import S3, Background, Gate
from _store import kill
from harness import cluster, expect_equal, main

CREATE = 'CREATE TABLE lake.n.t AS SELECT 1 AS k'


def rest_catalog(tables, late, answered):
    """Just enough of the protocol to create tables in one namespace. Returns its port."""
    staged = {}

    def answer(method, name, body):
        if name == 'config':
            return 200, {'defaults': {}, 'overrides': {}}
        if name == 'register':
            return 403, {'error': {'message': 'not allowed', 'type': 'ForbiddenException', 'code': 403}}
        if method == 'POST' and name == 'tables':
            staged[body['name']] = {
                'format-version': 2, 'table-uuid': str(uuid.uuid4()), 'location': f's3://b/n/{body["name"]}', 'last-sequence-number': 0,
                'last-updated-ms': int(time.time() * 1000), 'last-column-id': 1, 'current-schema-id': 0, 'schemas': [body['schema']],
                'default-spec-id': 0, 'partition-specs': [{'spec-id': 0, 'fields': []}], 'last-partition-id': 999,
                'default-sort-order-id': 0, 'sort-orders': [{'order-id': 0, 'fields': []}]}
            return 200, {'metadata': staged[body['name']]}
        if method == 'POST':
            late.hold()
            if name in tables:
                return 409, {'error': {'message': 'exists', 'type': 'CommitFailedException', 'code': 409}}
            snapshot = next(update['snapshot'] for update in body['updates'] if update['action'] == 'add-snapshot')
            tables[name] = staged[name] | {'snapshots': [snapshot], 'current-snapshot-id': snapshot['snapshot-id'], 'last-sequence-number': 1}
            answered.release()
        if name not in tables:
            return 404, {'error': {'message': 'missing', 'type': 'NoSuchTableException', 'code': 404}}
        return 200, {'metadata-location': f's3://b/n/{name}/metadata/1.metadata.json', 'metadata': tables[name]}

    class Handler(http.server.BaseHTTPRequestHandler):
        def serve(self):
            body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
            status, reply = answer(self.command, self.path.split('?')[0].split('/')[-1], json.loads(body or '{}'))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

        do_GET = do_POST = serve

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(('127.0.0.1', 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, late, tables, answered = c.session(0), c.session(1), S3(), Gate(), {}, threading.Semaphore(0)
        store.create_location(first, 'lake', f", catalog 'rest', catalog_uri 'http://127.0.0.1:{rest_catalog(tables, late, answered)}'")
        first.run("SET job_key = 'k'")
        job = Background(first, CREATE)
        assert late.reached.wait(60), job.outcome
        kill(c, 'coordinator-0')
        second.run("SET job_key = 'k'", CREATE)
        assert answered.acquire(timeout=0) and tables.pop('t')
        late.opened.set()
        answered.acquire(timeout=30)
        expect_equal('the dropped table stays away', list(tables), [])


main(reproduce)
