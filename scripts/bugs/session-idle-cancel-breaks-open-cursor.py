# Open: rank 3.
"""Broken promise: a cancel request that arrives while its session is idle, as one does that a quick FETCH has overtaken, ends the open cursor, whose later FETCH fails with 57014.

PostgreSQL ignores such a request.

Promise: P3, an open cursor keeps its rows; P241; P240.
Cause (read from the code): OpenStatements.active stays the cursor's statement after its FETCH has returned, and OpenStatements.cancel cancels that.
"""
import time

from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        for what, cancels in (('control: without a cancel', False), ('after a cancel of nothing', True)):
            s = c.session()
            s.run('DECLARE scans CURSOR WITH HOLD FOR SELECT i FROM generate_series(1, 500000) i ORDER BY i', 'FETCH 1 FROM scans')
            if cancels:
                s.connection.cancel()
            time.sleep(1)
            expect_equal(f'{what} the cursor goes on', s.outcome('FETCH ABSOLUTE 500000 FROM scans'), [(500000,)])


main(reproduce)
