# Open: rank 2.
"""Wrong answer: columns that were made before cluster version 5 still round to a scale that nobody wrote, such a CHAR(n) is a VARCHAR(n), and such a jsonb, or one in an Iceberg table, is a TEXT.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: their stored types cannot be told from declared ones.
Until it is fixed: write the scale that you need, or make the table again with plain NUMERIC and CHAR(n) columns. See journal/bugs/sql-old-and-iceberg-columns-round.md.
"""
from _sql import Checker
from harness import cluster, main


def reproduce():
    with cluster(recorded_version=4) as c:
        s = Checker(c.url())
        s.run("INSERT INTO late.hash_char VALUES (100, 'AB  ')")
        s.gives("SELECT count(*) FROM late.hash_char WHERE k = 'AB'", 1)
        s.gives('''SELECT count(*) FROM late.documents WHERE doc = '{"a": 1.0, "b": [1.5, null]}' ''', 1)
        if s.accepts('INSERT INTO late.delivered VALUES (100, 0.125)'):
            s.gives('SELECT k FROM late.delivered WHERE id = 100', 0.125)


main(reproduce)
