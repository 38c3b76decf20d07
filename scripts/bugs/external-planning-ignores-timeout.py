# Open: rank 2.
"""Hang: while planning waits for a store or an Iceberg catalog that does not answer, neither statement_timeout nor a cancel stops the job.

Promise: docs/guarantees.md: "A cancel or a timeout stops the job's work within about a second, ... and during planning."
Shown: the store accepts connections and stays silent. With statement_timeout = 1s, or after a cancel request, read_csv and a query of a REST catalog are still
running 12 s later. Each request is given 60 s and several tries, and the job keeps its place in admission meanwhile. With a store that took 25 s for
each request, the statement with a timeout of 1 s ran for 175 s.
Cause (confirmed): coordinator/.../lifecycle/JobLifecycle.java, attempt, plans under cancellation.polled, which interrupts nothing. S3ObjectStore, CatalogConnection and
the threads of ExternalSchemaInference.of block in sockets, and check for cancellation only between files.
Fix: do planning's I/O on threads that the job can abandon, or close their sockets when it is cancelled.
"""
import socket
import time

from _files import S3, Background
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c, socket.create_server(('127.0.0.1', 0)) as silent:
        s, store = c.session(), S3()
        store.create_location(s)
        s.run(f"CREATE LOCATION lake '{c.scratch}/lake' WITH (catalog 'rest', catalog_uri 'http://127.0.0.1:{silent.getsockname()[1]}')")
        store.objects['day.csv'] = b'id\n1\n'
        query = "SELECT id FROM read_csv('s3://b/day.csv')"
        expect_equal('control: the store answers', s.outcome(query), [(1,)])

        store.before = lambda operation, key: time.sleep(50)
        timed, cancelled, catalog = c.session(), c.session(), c.session()
        timed.run("SET statement_timeout = '1s'")
        catalog.run("SET statement_timeout = '1s'")
        jobs = {'a timeout stops the wait for the store': Background(timed, query),
                'a cancel stops the wait for the store': Background(cancelled, query),
                'a timeout stops the wait for the Iceberg catalog': Background(catalog, 'SELECT * FROM lake.n.t')}
        time.sleep(2)
        cancelled.connection.cancel()
        deadline = time.monotonic() + 10
        for what, job in jobs.items():
            outcome = job.result(max(0, deadline - time.monotonic()))
            expect(what, outcome != 'running', 'it is still running after 12 s')


main(reproduce)
