# Open: rank 3.
"""Wrong answer: a value of a plain NUMERIC column loses the zeros that it was written with, so 1.50 becomes the text 1.5.

Promise: P7 and W2: a query means what it means in PostgreSQL.
Cause: PostgreSQL stores a scale with each value, and a vector has one for all. See journal/bugs/sql-documented-differences.md.
Until it is fixed: declare the scale, or cast to one before the cast to TEXT.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int, price numeric)', 'INSERT INTO t VALUES (1, 1.50), (2, 2.0), (3, 3)')
        expect_equal('each value keeps its places', s.outcome("SELECT price || ' EUR' FROM t ORDER BY k"), [('1.50 EUR',), ('2.0 EUR',), ('3 EUR',)])


main(reproduce)
