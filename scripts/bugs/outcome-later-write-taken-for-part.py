# Open: rank 2.
"""Lost data: a write without a key is acknowledged and skipped, if it follows the repeat of a keyed write that has the same text.

Promise: docs/job-keys.md, "A key names the next transaction", and "The session forgets it once it has been used".
Cause: KeyedBatch takes it for the next part of a batch, since psqlODBC sends a batch's rows in just that way.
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
                pooled.execute(ADD, (1,))
                # The connection's next borrower knows nothing of the key.
                pooled.execute(ADD, (1,))
        expect_equal('the keyed write counts once, and both others count', s.rows('SELECT n FROM counters'), [(3,)])


main(reproduce)
