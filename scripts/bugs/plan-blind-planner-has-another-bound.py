# Open: rank 3.
"""Broken promise: with `planner = blind` and a wrong estimate, a job's `naive_bytes`, which is all that bounds its bytes, can exceed what `planner = naive` moves.

Promise: P38, "`naive_bytes` is that figure, or a proven lower bound on it".
Cause: the blind planner chooses its own order of joins, and is bounded by the naive plan of that order. `naive` takes the default planner's order.
"""
from harness import Session, cluster, expect, main

QUERY = "SELECT sum(x # k) FROM a JOIN b USING (k) JOIN c USING (g) WHERE note NOT LIKE 'trial__%'"


def bytes_of(session: Session, planner: str) -> tuple[int, int]:
    session.run(f'SET planner = {planner}', QUERY)
    return session.rows('SELECT shuffled_bytes, naive_bytes FROM system.jobs WHERE sql_text = %s ORDER BY id DESC LIMIT 1', [QUERY])[0]


def reproduce() -> None:
    with cluster(workers=4, layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE a PARTITIONED BY HASH (k) AS SELECT i AS k, i AS g FROM generate_series(1, 100000) i',
              "CREATE TABLE b PARTITIONED BY HASH (k) AS SELECT i AS k, 'trial' || i AS note FROM generate_series(1, 100000) i",
              'CREATE TABLE c PARTITIONED BY HASH (x) AS SELECT i AS g, i AS x FROM generate_series(1, 80000) i')
        naive = bytes_of(s, 'naive')[0]
        for what, planner in ('control: the default planner', 'aware'), ('the blind planner', 'blind'):
            figures = bytes_of(s, planner)
            expect(f'{what} stays within the naive plan', max(figures) <= naive, f'shuffled_bytes and naive_bytes are {figures}, against {naive}')


main(reproduce)
