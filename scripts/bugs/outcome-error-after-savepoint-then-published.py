# Open: rank 3.
"""Broken promise: if a keyed transaction is sent again and fails after a SAVEPOINT, its first sending can still be committed until the client rolls back or leaves.
A client that leaves without a ROLLBACK is not told so.

Promise: P21, any other error means that nothing was published, or ever will be.
Cause: the transaction may still recover from such an error, so it is not yet the key's outcome.
Until it is fixed: send ROLLBACK after the error. It gets 40003 if the key has been committed, and fences the first sending otherwise.
"""
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        first, second = c.session(), c.session()
        first.run('CREATE TABLE t (n int)')
        for session in first, second:
            session.run("SET job_key = 'k'", 'BEGIN', 'INSERT INTO t VALUES (1)', 'SAVEPOINT s')
        told = second.outcome('SELECT 1 / 0')
        first.outcome('COMMIT')
        second.connection.close()
        rows = c.session().rows('TABLE t')
        expect('nothing is published after a definite error', not rows or told.startswith('40003'), f'told {told}, and t has {rows}')


main(reproduce)
