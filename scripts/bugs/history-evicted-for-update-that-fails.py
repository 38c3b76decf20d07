"""Lost data: an UPDATE that finds the disks full has a dropped table evicted, and then fails with 53100 all the same.

Promise: docs/history.md, history goes for a job only if evicting makes its output fit. Otherwise it fails, and nothing goes.
Cause: only the output's files were counted. 42 MB of them would fit beside 42 MB on disks of 96 MB, but not with the changed rows,
which the job keeps in temporary files until it has written them.
"""
import harness

WORKERS, DISK_MB, ROWS_PER_MB = 2, 96, 160_000


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=WORKERS, layout_budget=0) as cluster:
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
