# Open: rank 3.
"""Hang: a LATERAL subquery whose nested WITH queries multiply to trillions of rows computes them all, although a condition leaves nothing to join them with.

Promise: none names it, but PostgreSQL answers at once. The SQL fuzzer found it, as query 56 of seed 8300396.
Cause: the subquery becomes joins, in which a later part takes its outer values from the rows of the earlier ones. So the part that has no rows cannot run first.
"""
from harness import cluster, expect_equal, main

TABLES = """
CREATE TABLE t1 (k INTEGER NOT NULL, a INTEGER, b SMALLINT, e TIMESTAMPTZ) UNPARTITIONED SORTED BY (a, k DESC NULLS LAST, b)
INSERT INTO t1 VALUES (0, NULL, NULL, TIMESTAMPTZ '2024-03-30 02:30'), (1, 0, 2, TIMESTAMPTZ '2024-03-31 12:00'), (2, NULL, 4, TIMESTAMPTZ '2024-03-30 12:00'), (3, 0, 4, NULL)
INSERT INTO t1 VALUES (4, 3, 4, TIMESTAMPTZ '2024-03-31 12:00')
CREATE TABLE t2 (k INTEGER NOT NULL, a INTEGER, x INTEGER, d BOOLEAN) REPLICATED SORTED BY (k DESC NULLS LAST, a)
INSERT INTO t2 VALUES (1, 2, 2, true), (4, 4, 1, false), (4, NULL, 0, false)
INSERT INTO t2 VALUES (4, 2, 2, false), (4, NULL, 0, false), (4, NULL, 1, false)
CREATE TABLE t4 (k INTEGER NOT NULL, a INTEGER, b INTEGER, y INTEGER) PARTITIONED BY HASH (y) PARTITIONS 4 SORTED BY (y, a NULLS FIRST)
INSERT INTO t4 VALUES (3, 3, NULL, NULL), (1, 1, NULL, 3), (1, 3, 4, NULL)
"""
QUERY = """
SELECT k AS x FROM t2 u, LATERAL (WITH t1 AS (WITH v AS (WITH w AS (SELECT t1.* FROM t1 m RIGHT JOIN t2 t1 ON m.k = t1.a, t4 t11 WHERE (u.k IS NOT
NULL)), v AS NOT MATERIALIZED (SELECT (NOT (coalesce(r.x, 0) = u.a)) AS s FROM t4, w LEFT JOIN (w r JOIN generate_series(1, 4) r1(s) ON r.k <= r1.s)
ON (2 IS NOT NULL) ORDER BY u.k DESC, s DESC) SELECT (2.250 + k) AS s, (u.x + 0) AS k FROM v q, v), t2 AS (SELECT coalesce(INTERVAL '-1 day -01:00',
INTERVAL '0') AS c FROM v q, v) SELECT t1.* FROM t2 NATURAL LEFT JOIN (v r LEFT JOIN t4 t1 ON r.k = t1.a LEFT JOIN v ON b = v.s AND (2.25 NOT IN
(1.0)) AND (r.s IS NULL)) WHERE (t1.b IS NULL OR t1.b <= 3) AND (coalesce(t1.b, 0) IS NOT DISTINCT FROM 2)), t11 AS (SELECT coalesce(p.a, 1) AS c, p.k
AS d, p.y FROM t1 p WHERE p.y = u.a) SELECT CAST(count(*) AS integer) AS b, min(TIME '12:00') AS d FROM t11 m(c, x, y) RIGHT JOIN (t2 u LEFT JOIN t11
u1 ON a = u1.c) ON ((m.c <= 0) OR (coalesce(u1.y, 0) < m.y)) FULL JOIN t11 m1 ON m.c = m1.y AND (NOT (m1.y > 1)) AND ((m.c <> 3) OR (coalesce(m.c, 4)
IS NOT NULL)) WHERE (m1.c IS NULL)) n ORDER BY 1 NULLS FIRST
"""


def reproduce() -> None:
    with cluster() as c:
        s = c.session()
        s.run(*TABLES.strip().splitlines(), "SET statement_timeout = '10s'")
        expect_equal('the query ends', s.outcome(QUERY), [(1,)] + 5 * [(4,)])


main(reproduce)
