"""Wrong answer: nothing could give a column of cluster version 4 the type that its CREATE TABLE had named.

Promise: docs/types.md: ALTER COLUMN ... TYPE makes such a column a CHAR(n), a jsonb or a plain NUMERIC.
See journal/bugs/sql-old-and-iceberg-columns-round.md.
"""
from _sql import Checker
from harness import cluster, main


def reproduce():
    with cluster(recorded_version=4) as c:
        s = Checker(c.url())
        s.run('ALTER TABLE late.hash_char ALTER k TYPE char(4)', 'ALTER TABLE late.documents ALTER doc TYPE jsonb',
              'ALTER TABLE late.delivered ALTER k TYPE numeric')
        s.run("INSERT INTO late.hash_char VALUES (100, 'AB  ')")
        s.gives("SELECT count(*) FROM late.hash_char WHERE k = 'AB'", 1)
        s.gives('''SELECT count(*) FROM late.documents WHERE doc = '{"a": 1.0, "b": [1.5, null]}' ''', 1)
        s.run('INSERT INTO late.delivered VALUES (100, 0.125)')
        s.gives('SELECT k FROM late.delivered WHERE id = 100', 0.125)


main(reproduce)
