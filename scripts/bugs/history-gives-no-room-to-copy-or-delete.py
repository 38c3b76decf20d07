# Open: rank 3.
"""Broken promise: a COPY FROM STDIN whose input does not fit the workers' disks, or a DELETE on disks that another program has just filled, fails although evicting history would make room.

Promise: docs/history.md, kept files "give way to tables". The same page states the limit.
Cause: history goes only for an output whose size is known, and only the stage that writes a table's data files can be measured.
Until it is fixed: PURGE TABLE, or SET RETENTION '0', makes the room.
"""
import base64
import io
import os
import random

import harness
import psycopg2
from _store import wait_for

DISK_MB, ROWS_PER_MB = 96, 160_000


def copy(session: harness.Session, text: bytes) -> str | None:
    try:
        session.connection.cursor().copy_expert('COPY t FROM STDIN', io.BytesIO(text), 1 << 20)
    except psycopg2.Error as error:
        return f'{error.pgcode}: {error}'
    return None


def drop(session: harness.Session, megabytes: int) -> None:
    session.run(f'CREATE TABLE old AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})', 'DROP TABLE old')


def free_megabytes(folder: str) -> float:
    space = os.statvfs(folder)
    return space.f_bavail * space.f_frsize / (1 << 20)


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=2, layout_budget=0) as cluster:
        session, folders = cluster.session(), [f'{cluster.dir}/worker-{n}' for n in range(2)]

        def purge(table: str, megabytes: int) -> None:
            session.run(f'PURGE TABLE {table}')
            assert wait_for(lambda: min(map(free_megabytes, folders)) > megabytes, 120)

        session.run('CREATE TABLE t (line TEXT)', 'CREATE TABLE d AS SELECT generate_series(1, 1000) AS k')
        drop(session, 70)
        text = base64.encodebytes(random.Random(1).randbytes(48 << 20))
        failure = copy(session, text)
        harness.expect('the COPY gets the room of a dropped table', failure is None, failure)
        if failure:
            purge('old', 90)
            assert copy(session, text) is None, 'control: without that table it fits'
        session.run('DROP TABLE t')
        purge('t', 90)

        drop(session, 20)
        for folder in folders:
            with open(f'{folder}/other-program', 'wb') as file:
                os.posix_fallocate(file.fileno(), 0, int(free_megabytes(folder) * (1 << 20)))
        failure = session.outcome('DELETE FROM d WHERE k = 7')
        harness.expect('the DELETE gets the room of a dropped table', failure is None, failure)


harness.main(reproduce)
