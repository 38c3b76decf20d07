# Open: rank 1.
"""Wrong answer: `stowage run` starts a job before the table under its view has been written, and reports it done.

Promise: docs/commands.md, "submits each job as soon as the tables that it reads are published", and "A night ends as if its jobs had run
in the order given".
Shown: a night changes a table, which takes a second or two, and then makes a report from a view of it. The report has the old rows.
1. The user may read the view, which reads another view that the user was not granted. The journal lists this as an open problem.
2. The night renames the table's schema first, and writes the table under its new name.
3. The DROP of a view and the later DROP of its table are not ordered, so the second fails with 2BP01 whenever the first has to wait.
Cause (confirmed): cli/.../night/ScriptObjectUse.java. It knows only the rows of system.view_inputs that its user sees. The method note follows
the rename of a table but not that of a schema. changedBy and readBy do not relate a view's DROP to what the view reads.
Fix: have the cluster tell all the tables under each view that the user may read, or else order a reader of a view that is not fully known
after all earlier writers. Treat the rename of a schema as a barrier. A statement that drops or replaces a view reads the view's inputs.
"""
import subprocess

from _session import column, remembering_url, said, script
from harness import cluster, expect, main

SLOW = "SELECT count(DISTINCT md5(i::text))::int / 1000000 AS k FROM generate_series(1, 2000000) g (i)"


def reproduce():
    with cluster(worker_cores=2) as c:
        remembering_url(c)
        s = c.session()
        s.run("CREATE USER ana PASSWORD 'secret'", 'CREATE SCHEMA sales', 'CREATE TABLE sales.t (k int)', 'CREATE VIEW by_schema AS SELECT * FROM sales.t',
              'CREATE TABLE t (k int)', 'CREATE VIEW below AS SELECT * FROM t', 'CREATE VIEW above AS SELECT * FROM below',
              'GRANT SELECT, INSERT ON t TO ana', 'GRANT SELECT ON above TO ana')

        def night(url, text):
            return subprocess.run(['./stowage', 'run', '--url', url, script(c, 'night.sql', text)], capture_output=True, text=True, timeout=120)

        def check(what, url, text):
            s.run('TRUNCATE t', 'DROP TABLE IF EXISTS report')
            result = night(url, text)
            rows = column(s, 'SELECT k FROM report')
            refused = result.returncode != 0 and isinstance(rows, str) and 'control' not in what
            expect(what, rows == [2] or refused, f'the report has {rows} after {said(result)}')

        nested = f'INSERT INTO t {SLOW}; CREATE TABLE report AS SELECT * FROM above;'
        check('control: a user who sees both views', c.url(), nested)
        check('a user who sees only the upper view', c.url(0, 'ana', 'secret'), nested)
        check('a renamed schema', c.url(),
              f'ALTER SCHEMA sales RENAME TO trade; INSERT INTO trade.t {SLOW}; CREATE TABLE report AS SELECT * FROM by_schema;')

        s.run('CREATE TABLE u (k int)', 'CREATE VIEW v AS SELECT * FROM u', 'CREATE SCHEMA app',
              'CREATE VIEW app.w AS SELECT * FROM u')
        result = night(c.url(), f'CREATE TABLE app.slow AS {SLOW}; DROP VIEW v; DROP SCHEMA app CASCADE; DROP TABLE u;')
        expect('a table is dropped after its views', result.returncode == 0, said(result))


main(reproduce)
