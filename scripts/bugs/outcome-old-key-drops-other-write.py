# Open: rank 3.
"""Lost data: if a coordinator of the release before version 5 has used a key, a transaction with other COPY rows under that key is told success and stores nothing, where it should get 22023.

Promise: P19 and P24, another write under a used key is refused.
Cause: that release recorded nothing of those rows, so there is nothing to compare. See journal/bugs/outcome-old-key-drops-other-write.md.
"""
import io

import psycopg2

from _session import column, transaction
from harness import cluster, expect, main


def load(session, value):
    session.run("SET job_key = 'load'", 'BEGIN', 'INSERT INTO loads VALUES (1, 1)')
    try:
        session.connection.cursor().copy_expert('COPY loaded FROM STDIN', io.StringIO(f'{value}\t1\n'))
    except psycopg2.Error as error:
        return f'{error.pgcode}: {error}'
    return transaction(session, 'COMMIT')


def reproduce():
    with cluster(recorded_version=4) as c:
        told = load(c.session(), 2)
        expect('other rows under the key are not told success', str(told).startswith(('22023', '40003')), f"told {told or 'success'}, and the table has {column(c.session(), 'SELECT id FROM loaded')}")


main(reproduce)
