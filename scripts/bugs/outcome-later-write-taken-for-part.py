# Open: rank 2.
"""Lost data: under autocommit, if a keyed batch ends just where some driver would cut one, as after 100 or 255 statements, the next write is taken for a part of it. So is a further run of a keyed write on an open cursor of psqlODBC. After a repeat that write is skipped if it equals the one that followed the first sending, and otherwise refused with 22023.

Promise: docs/job-keys.md, "A key names the next transaction", and "The session forgets it once it has been used".
Cause: KeyedBatch takes it for the next part of a batch, since a driver would send that in just this way.
See journal/bugs/keys-ids-upgrade-review.md.
"""
import psycopg

from harness import cluster, expect_equal, main

ADD = 'UPDATE counters SET n = n + 1 WHERE id = %s'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE counters AS SELECT 1 AS id, 0 AS n')
        for _ in range(2):
            with psycopg.connect(c.url(), autocommit=True) as pooled:
                pooled.execute("SET job_key = 'k'")
                pooled.cursor().executemany(ADD, [(1,)] * 100)
                # The connection's next borrower knows nothing of the key.
                pooled.execute(ADD, (1,))
        expect_equal('the keyed batch counts once, and both other writes count', s.rows('SELECT n FROM counters'), [(102,)])


main(reproduce)
