"""Lost data: dropped tables are evicted for a job that finds the disks full, and that then fails all the same.

Promise: docs/history.md, history never gives way for a single job. One that does not fit fails, and PURGE makes room for it.
Cause: the job's output was measured, and compared with a forecast of the free space, which others' temporary files made wrong.
"""
import base64
import glob
import io
import random
import shutil

import harness
import psycopg2
from _store import wait_for

WORKERS, DISK_MB, ROWS_PER_MB = 2, 192, 160_000
COLUMNS = ', '.join(f'r + {i}' for i in range(2))


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def copy(session: harness.Session, megabytes: int) -> str | None:
    text = base64.encodebytes(random.Random(1).randbytes(megabytes << 20))
    try:
        session.connection.cursor().copy_expert('COPY lines FROM STDIN', io.BytesIO(text), 1 << 20)
    except psycopg2.Error as error:
        return f'{error.pgcode}: {error}'
    return None


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=WORKERS, layout_budget=0) as cluster:
        writer, reader = cluster.session(), cluster.session()

        def expect_refusal(what: str, outcome: object) -> None:
            harness.expect(f'{what} fails, and names PURGE', str(outcome).startswith('53') and 'PURGE' in str(outcome), outcome)
            harness.expect_equal('it has evicted nothing', writer.rows('SELECT evicted_versions FROM system.history_totals'), [(0,)])

        writer.run('CREATE TABLE lines (line TEXT)', create('live', 30), create('a', 30), create('b', 30), 'DROP TABLE a', 'DROP TABLE b')
        reader.run('BEGIN', f'DECLARE k CURSOR FOR SELECT {COLUMNS} FROM live', 'FETCH 1 FROM k')
        expect_refusal('a job beside an open cursor', writer.outcome(create('n', 115)))
        reader.run('COMMIT')
        expect_refusal('a COPY that needs the room of the dropped tables', copy(writer, 125))

        harness.expect_equal('a dropped table can be undropped', writer.outcome('UNDROP TABLE b; SELECT count(r) FROM b'), [(30 * ROWS_PER_MB,)])
        writer.run('PURGE TABLE a', 'DROP TABLE b PURGE')
        assert wait_for(lambda: min(shutil.disk_usage(folder).free >> 20 for folder in glob.glob(f'{cluster.dir}/worker-*')) > 140, 120)
        harness.expect_equal('after PURGE the job is done', writer.outcome(create('n', 115)), None)


harness.main(reproduce)
