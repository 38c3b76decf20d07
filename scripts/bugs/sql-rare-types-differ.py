# Open: rank 3.
"""Broken promise: `x::numeric` fails with 22003 for a DOUBLE from 1e18 on, if it is computed or if its column also holds numbers below 1.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a DECIMAL has 38 digits and one scale for a whole column; see journal/bugs/sql-rare-types-differ.md.
Until it is fixed: write a scale, as in `x::numeric(38,0)`.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (n int, x float8, y float8)', 'INSERT INTO t VALUES (1, 1e20, 1e20), (2, 1.23456789012345e-6, 1.5)')
        s.control('SELECT y::numeric FROM t ORDER BY n', 10 ** 20, 1.5)
        s.gives('SELECT x::numeric FROM t ORDER BY n', 10 ** 20, 1.23456789012345e-6)
        s.gives('SELECT (y * 2)::numeric FROM t ORDER BY n', 2 * 10 ** 20, 3)


main(reproduce)
