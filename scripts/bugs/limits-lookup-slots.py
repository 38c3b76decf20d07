# Open: rank 2.
"""Hang: eight long queries of one ordinary user stop everybody's reads of system tables and pg_catalog, and no superuser can end them.

Promise: docs/sql.md: system.jobs has a row for each job, and "Each statement that reads or writes a table is one job", which a superuser
can end with CANCEL JOB. docs/guarantees.md, promise 5: "Users get equal shares of the cluster".
Shown: a user sends eight times a long query that also names system.users. Such a query is not a job, however much it reads. The eight
take all of the coordinator's eight places for lookups, for as long as they run. Every query of system.jobs, pg_class or pg_stat_activity then
waits for ever, also admin's, and so do SELECT version(), the console, psql's \\d and the drivers' metadata. The queries are not in
system.jobs, so CANCEL JOB cannot name them. pg_terminate_backend is a lookup itself, and waits too. DROP USER does not stop them. Only a restart
of the coordinator helps. The same queries also pass the job queue and the admission by memory, and leave no record of the tables that they read.
Cause: coordinator/request/StatementRequest.java, isJob: one system table among a query's inputs makes all of it a lookup.
coordinator/lifecycle/JobService.java, execute and withListing: the ticket of `lookups` (MOST_LOOKUPS = 8) is held while the workers
run the whole plan, and one user may hold all eight. Confirmed by this script.
Fix: run as a job any query that needs workers for more than the rows of system tables. Keep a place for superusers, and do not let one user have all others.
"""
import time

from _security import Background, is_error, login, users
from harness import cluster, expect, expect_equal, main

LONG = 'SELECT count(*) FROM generate_series(1, 9000000000000000) g(i), system.users u WHERE i % 7 = length(u.name)'
LOOKUPS = [('admin', "SELECT count(*) >= 0 FROM system.jobs WHERE state = 'running'"),
           ('admin', 'SELECT count(*) > 0 FROM pg_stat_activity'),
           ('ann', 'SELECT count(*) > 0 FROM pg_class'),
           ('ann', "SELECT version() <> ''")]


def ask_all(c, seconds):
    asked = [Background(c.session() if user == 'admin' else login(c, user), sql) for user, sql in LOOKUPS]
    deadline = time.monotonic() + seconds
    return [each.wait(max(0, deadline - time.monotonic())) for each in asked]


def reproduce():
    with cluster() as c:
        users(c, 'ann', 'mal')
        expect_equal('control: the lookups are answered', ask_all(c, 30), [[(True,)]] * len(LOOKUPS))

        long_queries = [Background(login(c, 'mal'), LONG) for _ in range(8)]
        time.sleep(5)
        try:
            for (user, sql), answer in zip(LOOKUPS, ask_all(c, 20)):
                expect(f'{user} gets an answer within 20 s to: {sql}', answer == [(True,)], answer)
        finally:
            for query in long_queries:
                query.cancel()
        expect('control: the long queries ran until they were cancelled, or were refused',
               all(is_error(query.wait(20)) for query in long_queries), [query.result for query in long_queries])


main(reproduce)
