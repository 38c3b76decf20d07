"""Hang: while one location's store is silent, Iceberg tables in all other locations can be neither read nor written.

Promise: jobs that do not need what has failed go on.
Shown: a store stops answering while a query reads as many of its manifests as the coordinator has threads for that, which are two here.
Cause: the library read and wrote the manifests of all tables in one pool of threads.
"""
import os
import threading

from _files import S3, Background, create_lake, wait_until
from harness import cluster, expect_equal, main


def reproduce():
    os.environ['JAVA_TOOL_OPTIONS'] = '-Diceberg.worker.num-threads=2'
    with cluster() as c:
        s, store, held, released = c.session(), S3(), set(), threading.Event()
        store.create_location(s, 'silent', f", catalog 'jdbc', catalog_uri 'jdbc:sqlite:{c.scratch}/silent.db?busy_timeout=60000'")
        create_lake(s, f'{c.scratch}/lake')
        for table in 'silent.n.t', 'lake.n.t':
            s.run(f'CREATE TABLE {table} AS SELECT 1 AS k', f'INSERT INTO {table} VALUES (2)')

        def hold_manifests(_, key):
            if key.endswith('-m0.avro'):
                held.add(key)
                released.wait()
        store.before = hold_manifests
        try:
            stuck = Background(c.session(), 'SELECT sum(k) FROM silent.n.t')
            assert wait_until(lambda: len(held) == 2), held
            others = {sql: Background(c.session(), sql)
                      for sql in ('SELECT min(k) FROM lake.n.t', 'INSERT INTO lake.n.t VALUES (3)', 'CREATE TABLE lake.n.u AS SELECT 1 AS k')}
            wait_until(lambda: not any(job.is_alive() for job in others.values()))
            expect_equal('jobs that wait for the other store', [sql for sql, job in others.items() if job.is_alive()], [])
        finally:
            released.set()
        expect_equal('their answers', [job.result(120) for job in others.values()], [[(1,)], None, None])
        stuck.result(120)


main(reproduce)
