"""Lost data: another session's temporary files have dropped tables evicted, even if those files are gone before the eviction.

Promise: P216, "Temporary files never evict it".
Cause: StageTaskRunner.measure reports all temporary files of the worker, also those of other jobs and of open cursors, as the measured
job's. EvictionAwaiter.roomOn subtracts that figure ten seconds later, whether or not the files are still there.
"""
import glob
import shutil
import threading
import time

import harness

WORKERS, DISK_MB, ROWS_PER_MB = 2, 192, 160_000
COLUMNS = ', '.join(f'r + {i}' for i in range(9))
EVICTED = 'SELECT evicted_versions FROM system.history_totals'


def create(table: str, megabytes: int) -> str:
    return f'CREATE TABLE {table} AS SELECT random() AS r FROM generate_series(1, {megabytes * ROWS_PER_MB})'


def reproduce() -> None:
    with harness.cluster_on_small_disks('worker', DISK_MB, workers=WORKERS, layout_budget=0) as cluster:
        def free() -> int:
            return min(shutil.disk_usage(folder).free >> 20 for folder in glob.glob(f'{cluster.dir}/worker-*'))
        writer, reader = cluster.session(), cluster.session()
        writer.run(create('live', 30), create('a', 10), create('b', 10), 'DROP TABLE a', 'DROP TABLE b')
        harness.expect_equal('control: the job fits beside the dropped tables', (writer.outcome(create('n', 40)), writer.rows(EVICTED)), (None, [(0,)]))
        writer.run('DROP TABLE n PURGE')
        while free() < 130:
            time.sleep(0.5)

        reader.run('BEGIN', f'DECLARE k CURSOR FOR SELECT {COLUMNS} FROM live', 'FETCH 1 FROM k')
        print(f'{free()} MB are free beside the cursor')
        closing = threading.Timer(7, reader.run, ['COMMIT'])
        closing.start()
        print('the job:', writer.outcome(create('n', 40)) or 'done')
        closing.join()
        print(f'{free()} MB are free at the end')
        harness.expect_equal('nothing is evicted', writer.rows(EVICTED), [(0,)])
        harness.expect_equal('the first dropped table can be undropped', writer.outcome('UNDROP TABLE a'), None)


harness.main(reproduce)
