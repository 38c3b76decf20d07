"""Hang: a COPY never ended if it sent a chunk to a worker whose only core was blocked by its disk.

A FIFO in the place of a file stands in for the disk. A query blocks the core, and the worker's heartbeats go on.
"""
import io
import os
import threading

import psycopg2

from _files import Background
from _links import wait_for_three_copies
from _store import files
from harness import cluster, expect_equal, main

ROWS = 25200


def block_one_worker(c):
    """Any holder may be chosen for the query's task, so all have the FIFO until one has opened it."""
    paths = [f'{c.dir}/worker-{n}/files/{name}' for n in range(3) for name in files(c, f'worker-{n}')]
    for path in paths:
        os.rename(path, path + '.aside')
        os.mkfifo(path)
    query = Background(c.session(), 'SELECT count(*) FROM small WHERE k % 2 = 0')
    assert query.result(5) == 'running', query.outcome
    for path in paths:
        os.rename(path + '.aside', path)


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE small UNPARTITIONED PARTITIONS 1 AS SELECT k FROM generate_series(1, 1000) AS g (k)', 'CREATE TABLE t (id int, note text)')
        wait_for_three_copies(s, 'small')
        block_one_worker(c)
        timer = threading.Timer(300, s.connection.cancel)
        timer.start()
        try:
            s.connection.cursor().copy_expert('COPY t FROM STDIN', io.StringIO(f'1\t{"x" * 1000}\n' * ROWS))
            outcome = s.outcome('SELECT count(*) FROM t')
        except psycopg2.Error as error:
            outcome = str(error)
        timer.cancel()
        expect_equal('the COPY goes round the worker', outcome, [(ROWS,)])


main(reproduce)
