# Open: rank 3.
"""Broken promise: a join that is wrongly expected to have a billion pairs can shuffle more than the naive plan, if an input is no stored table.

Promise: the brief, that no job shuffles more bytes than its naive plan.
Cause: a transformed plan does not give way to a plain one with so many pairs, unless a count refutes them. Only pairs of stored tables can be counted without an exchange.
"""
from harness import Session, cluster, expect, main

QUERY = 'SELECT count(*) FROM {} a JOIN t c ON a.code::int IN (c.id, c.label) JOIN t b ON a.code::int IN (b.id, b.label)'


def shuffled(session: Session, planner: str, query: str) -> int:
    session.run(f'SET planner = {planner}', query)
    return session.rows('SELECT shuffled_bytes FROM system.jobs WHERE sql_text = %s ORDER BY id DESC LIMIT 1', [query])[0][0]


def reproduce() -> None:
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT i AS id, 3 * i AS label, i::text AS code FROM generate_series(1, 300000) i')
        for what, rows in ('control: a join of tables', '(SELECT code FROM t JOIN t d USING (id, code))'), ('a join of an aggregate', '(SELECT DISTINCT code FROM t)'):
            naive, aware = (shuffled(s, planner, QUERY.format(rows)) for planner in ('naive', 'aware'))
            expect(f'{what} stays within the naive plan', aware <= naive, f'{aware} bytes, against {naive}')


main(reproduce)
