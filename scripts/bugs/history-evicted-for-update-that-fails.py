# Open: rank 3, by a race.
"""Lost data: an UPDATE that finds the disks full has a dropped table evicted, and then fails with 53100 all the same.

Promise: docs/history.md, history goes for a job only if evicting makes its output fit. Otherwise it fails, and nothing goes.
Cause: not established. After the eviction, 42 MB of output would fit beside 42 MB on disks of 96 MB, but each retry keeps only one
of two 21 MB files. Writing may need more room for a moment than HistoryEvictor.makeRoomFor counts.
"""
import contextlib
import os
import subprocess
from collections.abc import Iterator

import harness

WORKERS, DISK_MB, ROWS_PER_MB = 2, 96, 160_000


@contextlib.contextmanager
def small_disk(path: str) -> Iterator[str]:
    os.mkdir(path)
    subprocess.run(['mount', '-t', 'tmpfs', '-o', f'size={DISK_MB}m', 'tmpfs', path], check=True)
    try:
        yield path
    finally:
        subprocess.run(['umount', '--lazy', path], check=True)


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def reproduce() -> None:
    with harness.cluster(workers=WORKERS, layout_budget=0) as cluster, contextlib.ExitStack() as disks:
        cluster.stowage('down')
        for worker in range(WORKERS):
            folder = f'{cluster.dir}/worker-{worker}'
            os.rename(folder, f'{folder}.large')
            subprocess.run(['cp', '-a', f'{folder}.large/.', disks.enter_context(small_disk(folder))], check=True)
        cluster.stowage('up')
        disks.callback(cluster.stowage, 'down', check=False)
        session = cluster.session()
        session.run(create('b', 25), 'DROP TABLE b', 'CREATE TABLE c (r FLOAT8)')
        evicted = 'SELECT evicted_versions FROM system.history_totals'
        session.run(f'INSERT INTO c SELECT random() FROM generate_series(1, {40 * ROWS_PER_MB})')
        harness.expect_equal('control: a far too large job fails, and evicts nothing',
                             (str(session.outcome(create('d', 150)))[:2], session.rows(evicted)), ('53', [(0,)]))
        failure = session.outcome('UPDATE c SET r = random()')
        undropped = session.outcome('UNDROP TABLE b')
        harness.expect('the UPDATE succeeds, or the dropped table is still kept', failure is None or undropped is None, f'{failure}; {undropped}')


harness.main(reproduce)
