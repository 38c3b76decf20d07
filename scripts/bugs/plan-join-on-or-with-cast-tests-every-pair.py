# Open: rank 3.
"""Hang: a join on OR tests every pair if one of its keys has a cast that can fail: 250 billion, for 500,000 rows.

Promise: P250, "Joins on intervals and on OR do not test every pair".
Cause: the whole condition stays in a Filter above a join without keys, as EXPLAIN shows, also with `transformations = unbounded`.
"""
from harness import cluster, expect_equal, main

QUERY = 'SELECT count(*) FROM t s JOIN t b ON s.label = b.ticket OR s.a = b.a AND s.b = b.b AND s.c = b.c'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT i % 2 AS a, i / 2 % 2 AS b, i / 4 AS c, 3 * i AS label, 5 * i AS ticket FROM generate_series(1::bigint, 500000) i')
        expect_equal('control: the join ends without a cast', s.outcome(QUERY), [(600000,)])
        s.run("SET statement_timeout = '20s'")
        expect_equal('it ends with one', s.outcome(QUERY + '::integer'), [(600000,)])


main(reproduce)
