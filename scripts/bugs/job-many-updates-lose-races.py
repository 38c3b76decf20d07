# Open: rank 2, by a race.
"""Broken promise: of far more than 64 UPDATEs of one table that are sent at once, some fail with 40001, although nothing is wrong and they change different rows.

Promise: P62, "is otherwise run again", and W1: a failure that no fault explains is not within the brief.
Cause: JobRetryLoop gives up after 64 lost races. Seniority lets only the oldest job win, so the n-th loses up to n races, and would win in its turn.
"""
import collections
import concurrent.futures

from harness import Session, cluster, expect_equal, main

WRITERS = 200


def reproduce():
    with cluster(workers=3, worker_cores=2, coordinators=2) as c:
        urls = c.status()['urls']
        sessions = [Session(urls[n % 2]) for n in range(WRITERS)]
        sessions[0].run(f'CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, 0 AS v FROM generate_series(0, {WRITERS - 1}) g(i)')
        with concurrent.futures.ThreadPoolExecutor(WRITERS) as pool:
            outcomes = collections.Counter(pool.map(lambda n: sessions[n].outcome(f'UPDATE t SET v = v + 1 WHERE id = {n}'), range(WRITERS)))
        expect_equal('every UPDATE succeeds', dict(outcomes), {None: WRITERS})
        expect_equal('each that succeeded is there once', sessions[0].rows('SELECT sum(v) FROM t'), [(outcomes[None],)])


main(reproduce)
