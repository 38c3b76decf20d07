# Open: rank 2.
"""Broken promise: one broken link fails every large COPY into a partitioned table, on a cluster of any size, while other jobs go on.

Promise: DESIGN.md, "cutting off ... a node may cost time", and "other data may be recomputed, so carry on without it instead of
waiting". journal/partial-partitions.md: later attempts leave a worker that cannot be reached out from the start.
Shown: of six workers, only workers 0 and 1 cannot reach each other. A CREATE TABLE AS that repartitions succeeds. A COPY of 25 MB,
which is one chunk for each worker, is refused after a dozen attempts with 53000, "no worker that holds the job's data can be
reached", although its whole input is on the coordinator's disk. Sending it again does not help.
Cause: coordinator/.../copyin/CopyInputLoader.java, the constructor and send (confirmed by the coordinator's log). The chunks are
dealt to all of topology.up(), whatever ClusterLoad.recentlyUnreachable says and whatever the job's earlier attempts met. Each
chunk becomes a file with a single holder, so AttemptDataTracker.readmitNeededWorkers must use that worker, and the attempt
ends as soon as any reader reports it. A lost chunk is never loaded again elsewhere, as a lost task output would be.
Fix: leave unreachable workers out when chunks are dealt, including those that this job's own attempts gave up, and load a chunk
again from the spool when its holder is lost.
"""
import io

import psycopg2

from _links import both_ways, cuttable_cluster, enter_namespace, wait_for_three_copies, within
from harness import expect_equal, main

ROWS = 25200
INPUT = ''.join(f'{i}\t{"x" * 1000}\n' for i in range(ROWS))


def load(session, table):
    session.run(f'CREATE TABLE {table} (id int, note text) PARTITIONED BY HASH (id)')
    try:
        session.connection.cursor().copy_expert(f'COPY {table} FROM STDIN', io.StringIO(INPUT))
    except psycopg2.Error as error:
        return f'{error.pgcode}: {str(error).strip()}'
    return session.outcome(f'SELECT count(*) FROM {table}')


def reproduce():
    with cuttable_cluster(workers=6, worker_memory='300m') as (c, network):
        s = c.session()
        expect_equal('the COPY on a sound network', load(s, 'before'), [(ROWS,)])
        s.run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, i * 7 % 30000 AS ref FROM generate_series(1, 30000) g(i)')
        wait_for_three_copies(s, 't')

        network.cut(both_ways((0, 1)))
        for table in ('first', 'second'):
            expect_equal(f'the {table} CREATE TABLE AS with one link cut',
                         within(120, s, f'CREATE TABLE {table} PARTITIONED BY HASH (ref) AS SELECT * FROM t'), None)
        expect_equal('the COPY with one link cut', load(s, 'during'), [(ROWS,)])
        assert network.dropped() > 0, 'the filter dropped nothing'


enter_namespace()
main(reproduce)
