"""Crash: a join of nine tables of 10 MB in 620 partitions fills the heap of every worker, and so do twelve joins of two at once.

Promise: P43 and P49.
Cause: a worker keeps about a kilobyte for each output that each of its tasks reads. ExchangeRelayPlan allowed 131,072 of those for each
exchange, however many exchanges ran at once, and however small the worker was.
"""
import concurrent.futures

from _raft import within
from harness import cluster, expect_equal, main

ROWS, JOBS = 600000, 12


def reproduce():
    with cluster(workers=3, worker_cores=2, layout_budget=0) as c:
        sessions = [c.session() for _ in range(JOBS)]
        for session in sessions:
            session.run('SET broadcast = off')
        sessions[0].run(f'CREATE TABLE t PARTITIONED BY RANGE (k) PARTITIONS 620 AS SELECT k, k * 7919 % {ROWS} AS v FROM generate_series(0::bigint, {ROWS - 1}) g(k)')

        def count(session, joins):
            sql = 'SELECT count(*) FROM t' + ''.join(f' JOIN t t{i} ON (t{i}.v + {i + 1}) % {ROWS} = t.k' for i in range(joins))
            return within(240, lambda: session.outcome(sql))

        expect_equal('a join of nine tables', count(sessions[0], 8), [(ROWS,)])
        with concurrent.futures.ThreadPoolExecutor(JOBS) as pool:
            expect_equal('twelve joins at once', list(pool.map(lambda session: count(session, 1), sessions)), [[(ROWS,)]] * JOBS)


main(reproduce)
