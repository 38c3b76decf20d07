# Open: rank 2.
"""Wrong answer: a CHAR(n) loses its padding in a CASE or UNION with other text and in queries of the catalogs, and a VARCHAR without a length is compared with it as TEXT.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a CHAR(n) is held without its spaces, and its length is known for an expression, not for each value. A plain VARCHAR column is stored as TEXT.
Until it is fixed: cast the result to CHAR(n), and give VARCHAR a length. See journal/bugs/sql-review.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (c char(4), v varchar)', "INSERT INTO t VALUES ('ab', 'ab  ')")
        s.control('SELECT c FROM t', 'ab  ')
        s.gives_or_refuses("SELECT coalesce(c, 'none'), coalesce(c, 'none') LIKE 'ab' FROM t", ('ab  ', 'f'))
        s.gives_or_refuses("SELECT c FROM t UNION ALL SELECT 'q' ORDER BY 1", 'ab  ', 'q')
        s.gives_or_refuses("SELECT 'ab'::char(4) FROM pg_am LIMIT 1", 'ab  ')
        s.gives_or_refuses('SELECT c = v FROM t', 't')
        s.gives_or_refuses("SELECT c = ANY (ARRAY['ab ']) FROM t", 'f')


main(reproduce)
