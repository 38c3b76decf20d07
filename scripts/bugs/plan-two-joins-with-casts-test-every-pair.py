# Open: rank 3.
"""Hang: if one WHERE joins three tables by two ORs that each have a cast, two of the tables are joined without any condition.

Promise: P250, "Joins on intervals and on OR do not test every pair"; docs/optimizer.md: a condition that can fail "shows as a
Filter directly above an inner join, which searches by it all the same", and "an OR of up to eight equalities".
Cause: both conditions stay in one Filter above the last join, so JoinFilterFusion gives the first join nothing to search by.
"""
from harness import cluster, expect_equal, main

FIRST, SECOND = 'a.code::int IN (b.id, b.label)', 'a.code::int IN (c.id, c.label)'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT i AS id, 3 * i AS label, 5 * i AS ticket, i % 2 = 0 AS paid, i::text AS code FROM generate_series(1, 300000) i',
              "SET statement_timeout = '10s'")
        for what, joins, rows in (
                ('control: two ORs end in ON', f't a JOIN t b ON {FIRST} JOIN t c ON {SECOND}', 600000),
                ('control: and in WHERE without casts', f't a, t b, t c WHERE {FIRST} AND {SECOND}'.replace('code::int', 'id'), 600000),
                ('and with casts', f't a, t b, t c WHERE {FIRST} AND {SECOND}', 600000)):
            expect_equal(what, s.outcome('SELECT count(*) FROM ' + joins), [(rows,)])


main(reproduce)
