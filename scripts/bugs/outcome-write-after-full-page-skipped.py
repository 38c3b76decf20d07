# Open: rank 1.
"""Lost data: under autocommit, a like write straight after a keyed batch that ends exactly where its driver cuts is taken for a part of it, so a repeat of both skips that write.

Promise: docs/job-keys.md, "The session forgets it once it has been used".
Cause: the client sends the same bytes as for a batch that is one statement longer.
See journal/bugs/keys-ids-upgrade-review.md.
"""
from contextlib import closing

import psycopg2
from psycopg2.extras import execute_batch

from harness import cluster, expect_equal, main

ADD = 'UPDATE counters SET n = n + 1 WHERE id = %s'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE counters AS SELECT 1 AS id, 0 AS n')
        for _ in range(2):
            with closing(psycopg2.connect(c.url())) as pooled:
                pooled.autocommit = True
                cursor = pooled.cursor()
                cursor.execute("SET job_key = 'k'")
                execute_batch(cursor, ADD, [(1,)] * 100)
                # The connection's next borrower knows nothing of the key.
                cursor.execute(ADD, (1,))
        expect_equal('the keyed batch counts once, and both other writes count', s.rows('SELECT n FROM counters'), [(102,)])


main(reproduce)
