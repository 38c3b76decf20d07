# Open: rank 3.
"""Lost data: if a coordinator of the release before version 5 has used a key, a transaction with other COPY rows under that key is told success and stores nothing, where it should get 22023.

Promise: P19 and P24, another write under a used key is refused.
Cause: that release recorded nothing of those rows, so there is nothing to compare. See journal/bugs/outcome-old-key-drops-other-write.md.
The older release is not at hand, so the script hides the record that this one makes, in the catalog's log.
"""
import io
import os

import psycopg2

import _raft
from _session import column, transaction
from harness import cluster, expect, main


def load(session, value):
    session.run("SET job_key = 'load'", 'BEGIN', 'INSERT INTO loads VALUES (1)')
    try:
        session.connection.cursor().copy_expert('COPY t FROM STDIN', io.StringIO(f'{value}\n'))
    except psycopg2.Error as error:
        return f'{error.pgcode}: {error}'
    return transaction(session, 'COMMIT')


def reproduce():
    os.environ['STOWAGE_JAVA_OPTIONS'] = os.environ.get('STOWAGE_JAVA_OPTIONS', '') + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE t (i int)', 'CREATE TABLE loads (i int)')
        assert load(c.session(), 1) is None
        assert str(load(c.session(), 2)).startswith('22023'), 'the control, with the record'
        _raft.kill(c, *_raft.members(c))
        c.stowage('down')
        for member in _raft.members(c):
            for segment in _raft.segments(c, member):
                _raft.replace_in_segment(segment, b'key_context', b'not_context')
        c.stowage('up')
        told = load(c.session(), 2)
        expect('other rows under the key get 22023', str(told).startswith('22023'), f"told {told or 'success'}, and t has {column(c.session(), 'TABLE t')}")


main(reproduce)
