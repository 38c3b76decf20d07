# Open: rank 2.
"""Crash: one short query of a large view, or many large statements at once, run the coordinator out of heap.

Promise: docs/guarantees.md, "One statement does not take a node down"; the brief: under overload, jobs queue or are refused.
Shown: a view of 900 KB that is named 1,500 times in one statement of 40 KB kills a coordinator of 1 GB. So do 100 sessions that each send
    an IN list of 95,000 numbers, which is within the limits. The second is among the journal's open problems.
Cause: from behaviour, not traced: each use of a view is parsed anew and is not counted against the statement's limits, and parsed
    statements are not counted against any limit that sessions share.
Fix: charge parsing, binding and planning, expanded views included, to a pool for the whole coordinator; wait or refuse when it is full.
"""
from concurrent.futures import ThreadPoolExecutor
from _overload import dead
from harness import Session, cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, url = c.session(), c.url()
        s.run('CREATE TABLE t (k int, u text)', "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
              f"CREATE VIEW v AS SELECT k FROM t WHERE u = '{'x' * 900_000}'", "SET statement_timeout = '120s'")
        expect_equal('one use of the view', s.outcome('SELECT count(*) FROM v'), [(0,)])
        nodes = c.nodes()
        got = s.outcome('SELECT count(*) FROM (' + ' UNION ALL '.join(['SELECT k FROM v'] * 1500) + ') x')
        expect('many uses of a view are answered or refused', got == [(0,)] or str(got)[:2] in ('53', '54'), got)

        c.stowage('up')
        nodes = c.nodes()
        query = 'SELECT count(*) FROM t WHERE k IN (' + ','.join(map(str, range(95_000))) + ')'
        with ThreadPoolExecutor(100) as pool:
            outcomes = list(pool.map(lambda session: session.outcome(query), [Session(url) for _ in range(100)]))
        other = [got for got in outcomes if got != [(2,)] and not str(got).startswith('53')]
        expect('100 large statements are answered or refused', not other and not dead(nodes), f'{len(other)} got {other[:1]}')


main(reproduce)
