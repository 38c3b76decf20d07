"""Broken promise: an Iceberg CREATE TABLE in a JDBC catalog that fails after a takeover could leave a table called `_stowage_...`, with its rows.

Promise: docs/guarantees.md: a job that has failed has published nothing.
Shown: the coordinator is killed when it has created the table under its provisional name, and the job then fails because its input is dropped.
Cause: the provisional name was recorded only after the creation, and only a job that had published looked for what earlier attempts have left.
"""
import contextlib
import sqlite3

from _files import S3, Background, Gate, wait_until
from _store import kill
from harness import cluster, expect, main

CREATE = "CREATE TABLE lake.n.t AS SELECT * FROM read_csv('s3://b/in.csv')"


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, created, database = c.session(0), c.session(1), S3(), Gate(), f'{c.scratch}/lake.db'
        store.create_location(first, 'lake', f", catalog 'jdbc', catalog_uri 'jdbc:sqlite:{database}?busy_timeout=60000'")

        def tables():
            with contextlib.closing(sqlite3.connect(database, timeout=60)) as connection:
                return connection.execute('SELECT table_name FROM iceberg_tables').fetchall()

        store.objects['in.csv'] = b'k\n1\n'
        store.before = lambda operation, key: created.hold() if key.endswith('.metadata.json') and tables() else None
        first.run("SET job_key = 'k'")
        job = Background(first, CREATE)
        assert created.reached.wait(90), job.outcome
        del store.objects['in.csv']
        kill(c, 'coordinator-0')
        assert wait_until(lambda: second.rows("SELECT 1 FROM system.jobs WHERE sql_text LIKE 'CREATE TABLE%' AND state = 'failed'"), 90)
        expect('the failed job leaves no table', wait_until(lambda: not tables(), 5), tables())


main(reproduce)
