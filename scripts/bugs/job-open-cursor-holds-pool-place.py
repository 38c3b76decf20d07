# Fixed.
"""An open cursor kept its place in a pool with max_jobs, so the pool's jobs at other coordinators waited for ever.

Promise: docs/scheduling.md, a query gives its place back once it only waits for its client.
Cause: places were dealt to all jobs that the catalog lists as running.
See journal/bugs/copies-and-scheduling-review.md.
"""
import time

from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2, coordinators=2) as c:
        reader, writer = c.session(0), c.session(1)
        writer.run('ALTER POOL default WITH (max_jobs = 1)', 'CREATE TABLE t (i int)', "SET statement_timeout = '30s'")
        reader.run('BEGIN', 'DECLARE c CURSOR FOR SELECT md5(i::text) FROM generate_series(1, 1000000) i', 'FETCH 1 FROM c')
        time.sleep(1)
        expect_equal('a job at the other coordinator runs', writer.outcome('INSERT INTO t VALUES (1)'), None)
        expect_equal('the cursor was open all along', writer.rows('SELECT running FROM system.pools'), [(1,)])


main(reproduce)
