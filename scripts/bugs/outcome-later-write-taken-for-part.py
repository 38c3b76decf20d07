# Fixed.
"""Under autocommit, a write that followed a keyed batch of 100 or 255 statements was taken for a part of it, although its driver never cuts a batch.

Promise: docs/job-keys.md, "A key names the next transaction", and "The session forgets it once it has been used".
Cause: KeyedBatch went by the lengths at which any driver cuts.
See journal/bugs/keys-ids-upgrade-review.md.
"""
import psycopg

from harness import cluster, expect_equal, main

ADD = 'UPDATE counters SET n = n + 1 WHERE id = %s'


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE counters AS SELECT 1 AS id, 0 AS n')
        for length in (100, 100, 255, 255):
            with psycopg.connect(c.url(), autocommit=True) as pooled:
                pooled.execute(f"SET job_key = 'k{length}'")
                pooled.cursor().executemany(ADD, [(1,)] * length)
                # The connection's next borrower knows nothing of the key.
                pooled.execute(ADD, (1,))
        expect_equal('each keyed batch counts once, and all other writes count', s.rows('SELECT n FROM counters'), [(359,)])


main(reproduce)
