"""Broken promise: a coordinator that is paused in the commit of an Iceberg CREATE TABLE in a JDBC catalog created the table again, if it woke after that was created and dropped.

Promise: docs/guarantees.md: an attempt that was taken over publishes nothing else.
Shown: the coordinator is paused as it writes the table's metadata. Another finishes the job, another engine drops the table, and the first wakes.
Cause: the only condition that an Iceberg catalog checks for a new table is that its name is free, and it keeps no trace of a dropped one.
Fix: the table is created under a name that is used once, and then renamed.
"""
import contextlib
import os
import signal
import sqlite3

from _files import S3, Background, Gate
from harness import cluster, expect_equal, main

CREATE = 'CREATE TABLE lake.n.t AS SELECT 1 AS k'


def reproduce():
    with cluster(coordinators=2) as c:
        first, second, store, commit = c.session(0), c.session(1), S3(), Gate()
        paused, database = c.nodes('coordinator')[0]['pid'], f'{c.scratch}/lake.db'
        store.create_location(first, 'lake', f", catalog 'jdbc', catalog_uri 'jdbc:sqlite:{database}?busy_timeout=60000'")

        def in_catalog(sql):
            with contextlib.closing(sqlite3.connect(database, timeout=60, isolation_level=None)) as connection:
                return connection.execute(sql).fetchall()

        store.after = lambda operation, key: commit.hold() if operation == 'COMPLETE' and key.endswith('.metadata.json') else None
        first.run("SET job_key = 'k'")
        job = Background(first, CREATE)
        assert commit.reached.wait(60), job.outcome
        os.kill(paused, signal.SIGSTOP)
        commit.opened.set()
        second.run("SET job_key = 'k'", CREATE)
        in_catalog('DELETE FROM iceberg_tables')
        os.kill(paused, signal.SIGCONT)
        job.result(90)
        expect_equal('the dropped table stays away', in_catalog('SELECT table_name FROM iceberg_tables'), [])


main(reproduce)
