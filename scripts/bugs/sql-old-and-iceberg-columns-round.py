# Open: rank 2.
"""Wrong answer: columns that were made before cluster version 5 still round to a scale that nobody wrote, such a CHAR(n) is a VARCHAR(n), and such a jsonb, or one in an Iceberg table, is a TEXT.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: their stored types cannot be told from declared ones.
Until it is fixed: write the scale that you need, or make the table again with plain NUMERIC and CHAR(n) columns. See journal/bugs/sql-old-and-iceberg-columns-round.md.
"""
import os

from _sql import Checker
from harness import cluster, main


def reproduce():
    os.environ['STOWAGE_JAVA_OPTIONS'] = '-Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE old AS SELECT 0.0 AS d', 'CREATE TABLE codes (c char(4))', "CREATE TABLE docs AS SELECT '1.0'::jsonb AS doc")
        c.stowage('down')
        del os.environ['STOWAGE_JAVA_OPTIONS']
        c.stowage('up')
        c.stowage('upgrade', '--finalize')
        s = Checker(c.url())
        s.run("INSERT INTO codes VALUES ('AB  ')")
        s.gives("SELECT count(*) FROM codes WHERE c = 'AB'", 1)
        s.gives("SELECT count(*) FROM docs WHERE doc = '1'", 1)
        if s.accepts('INSERT INTO old VALUES (0.25)'):
            s.gives('SELECT max(d) FROM old', 0.25)


main(reproduce)
