# Open: rank 2.
"""Lost data: while another session's open cursor takes room on the disks, dropped tables are evicted for a job that cannot fit, and that then fails all the same.

Promise: docs/history.md, "Only if evicting makes both fit, as many go as it needs ... Otherwise it fails, and nothing goes." Nobody takes any room after the job has begun.
Cause: a worker's spare bytes count all its temporary files as free, and EvictionAwaiter.roomOn subtracts only those of the measured attempt.
Those of other jobs that are still there are taken for room.
"""
import harness

WORKERS, DISK_MB, ROWS_PER_MB = 2, 192, 160_000
COLUMNS = ', '.join(f'r + {i}' for i in range(6))
EVICTED = 'SELECT evicted_versions FROM system.history_totals'


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=WORKERS, layout_budget=0) as cluster:
        writer, reader = cluster.session(), cluster.session()
        writer.run(create('live', 30), create('a', 30), create('b', 30), 'DROP TABLE a', 'DROP TABLE b')
        reader.run('BEGIN', f'DECLARE k CURSOR FOR SELECT {COLUMNS} FROM live', 'FETCH 1 FROM k')
        outcome, evicted = writer.outcome(create('n', 115)), writer.rows(EVICTED)
        harness.expect('beside the cursor, the job is done or has evicted nothing', outcome is None or evicted == [(0,)],
                       f'{evicted[0][0]} versions were evicted, and the job got {outcome}')

        reader.run('COMMIT')
        writer.run('DROP TABLE IF EXISTS n PURGE')
        harness.expect_equal('control: without the cursor, the job is done', writer.outcome(create('n', 115)), None)


harness.main(reproduce)
