# Open: rank 3.
"""Broken promise: CREATE TABLE AS fails with 22003 for a computed DECIMAL of more than 22 whole digits, and so does sum(x::numeric) of a tiny DOUBLE.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a NUMERIC without a scale has 38 digits, of which 16 or 20 are places, and is never rounded.
Until it is fixed: cast to a scale, as in x::numeric(38,2). See journal/bugs/sql-spare-places-overflow.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t AS SELECT 9000000000000000000 AS n, 1e-9::float8 / 3 AS x')
        s.gives('SELECT round(sum(x::numeric), 12) FROM t', 0.000000000333)
        s.outcome('CREATE TABLE u AS SELECT sum(n) * 10000.0 AS n FROM t')
        s.gives('SELECT n FROM u', 9 * 10 ** 22)


main(reproduce)
