# Open: rank 2.
"""Wrong answer: a quotient below 5e-11 can be 0, a product is rounded after 10 to 24 places, and roots, logarithms, variances and literals such as 1e40 have a DOUBLE's digits.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a DECIMAL has 38 digits and one scale for a whole column, where PostgreSQL chooses one for each value.
Until it is fixed: cast to DOUBLE where tiny values matter. See journal/bugs/sql-review.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (k bigint, n numeric)', 'INSERT INTO t VALUES (7650, 0.000000000012)')
        s.gives_or_refuses('SELECT sum(k) / 1e15 > 0 FROM t', 't')
        s.gives_or_refuses('SELECT n * n > 0 FROM t', 't')
        s.gives_or_refuses('SELECT 1e40 + k > 1e40 FROM t', 't')
        s.gives_or_refuses('SELECT sqrt(2.0)::text FROM t', '1.414213562373095')


main(reproduce)
