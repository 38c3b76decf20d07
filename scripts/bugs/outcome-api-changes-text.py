"""Lost data: the job API stores U+FFFD for each byte of a request that is not UTF-8, and reports `done`.

Promise: P28, "the same answers and outcomes as SQL", where such bytes get 22021. Python's http.client and Windows PowerShell send a text body as Latin-1,
so 'Müller' is stored with its ü replaced, even if Content-Type names that charset. Two keys that differ only in such a letter become one.
Cause: HttpConnectionHandler decodes the body leniently.
Also: with "search_path": "pg_temp, public" a CREATE TABLE is `done` though its table ends with the job, since HttpJob.needsSession sees only unresolved names.
"""
import base64
import json
import urllib.error
import urllib.parse
import urllib.request

from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s, status = c.session(), c.status()
        login = base64.b64encode(f"admin:{urllib.parse.urlparse(c.url()).password}".encode()).decode()

        def state(job, charset='UTF-8'):
            request = urllib.request.Request(status['console'].rstrip('/') + '/api/jobs?wait=30', json.dumps(job, ensure_ascii=False).encode(charset),
                                             {'Content-Type': f'application/json; charset={charset}', 'Authorization': f'Basic {login}'})
            try:
                return json.load(urllib.request.urlopen(request))['state']
            except urllib.error.HTTPError as error:
                return error.code

        s.run('CREATE TABLE t (name text)')
        insert = {'sql': 'INSERT INTO t VALUES ($1)', 'parameters': ['Müller']}
        expect_equal('control: UTF-8', (state(insert), s.rows('SELECT * FROM t')), ('done', [('Müller',)]))
        s.run('DELETE FROM t')
        got = state(insert, 'ISO-8859-1'), s.rows('SELECT * FROM t')
        expect('Latin-1 is kept or refused', got == ('done', [('Müller',)]) or (got[0] != 'done' and not got[1]), got)
        for name, path in ('kept', 'public'), ('gone', 'pg_temp, public'):
            got = state({'sql': f'CREATE TABLE {name} AS SELECT 1 AS n', 'settings': {'search_path': path}}), s.outcome(f'SELECT * FROM {name}')
            expect(f'a table that is done under {path} exists', got[0] != 'done' or got[1] == [(1,)], got)


main(reproduce)
