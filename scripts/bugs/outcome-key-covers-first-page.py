# Open: rank 2.
"""Wrong answer: under autocommit, a key covers only the first statement of psycopg2's executemany, of a program's own loop, or of a batch with a page size other than the default, so a repeat stores the other rows twice.

Promise: docs/job-keys.md, "The work is published once".
Cause: each row is one INSERT with its values in its text, which KeyedBatch cannot tell from two unrelated statements.
See journal/bugs/keys-ids-upgrade-review.md.
"""
from contextlib import closing

import psycopg2

from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)')
        for _ in range(2):
            with closing(psycopg2.connect(c.url())) as client:
                client.autocommit = True
                cursor = client.cursor()
                cursor.execute("SET job_key = 'k'")
                cursor.executemany('INSERT INTO t VALUES (%s)', [(k,) for k in range(10)])
        expect_equal('each row is stored once', s.rows('SELECT count(*) FROM t'), [(10,)])


main(reproduce)
