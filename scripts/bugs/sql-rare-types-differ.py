# Open: rank 2, in forms that hardly anybody writes.
"""Wrong answer: grouping sets take `code` and `code::text` for one key, and a parameter that is declared as TEXT ignores its trailing spaces against a CHAR(n); and `x::numeric` fails with 22003 for a DOUBLE from 1e18 on.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: each has its own; see journal/bugs/sql-rare-types-differ.md.
Until it is fixed: group by `code || ''`, cast the parameter in the query, and write a scale as in `x::numeric(38,0)`.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (code char(4), n int, x float8)', "INSERT INTO t VALUES ('12', 1, 1e20), ('12', 2, 1e20)",
              'PREPARE matches(text) AS SELECT count(*) FROM t WHERE code = $1')
        s.gives_or_refuses('SELECT grouping(code), grouping(code::text) FROM t GROUP BY GROUPING SETS ((code), (code::text)) ORDER BY 1',
                           (0, 1), (1, 0))
        s.gives_or_refuses("EXECUTE matches('12 ')", 0)
        s.gives('SELECT x::numeric FROM t LIMIT 1', 10 ** 20)


main(reproduce)
