# Open: rank 1.
"""Lost data: restoring a catalog backup loses tables that nobody has touched since, because the system itself compacted them.

Promise: docs/guarantees.md gives up only "anything after a backup", and "a table that was replaced or dropped since". docs/catalog.md makes
backup and restore the remedy for lost catalog disks, and the only way to change the members' addresses.
Shown: table `quiet` gets six confirmed INSERTs, and is backed up. No client sends it another statement. The system compacts it, and the workers
delete the old files. After the restore every row of the table is unreadable, and `catalog resume` would delete the merged files that
hold them. Table `trimmed` loses 29 rows by a DELETE after the backup. After the restore its other rows cannot be read, although
the data file is still on all workers, since the deletion vector that the backup names was collected.
Cause (confirmed): catalog/.../server/CatalogBackupSource.java, begin: a backup pins nothing. ReplicaTracker.garbage declares its files dead as
soon as a compaction, a split of a growing range or a newer deletion vector has replaced them.
Fix: keep the files of the latest backup until the next one is taken or an operator releases it, at least against changes that keep the rows.
"""
import shutil
import time

from _store import files, wait_for, workers_up
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE control AS SELECT k FROM generate_series(1, 100) AS g (k)',
              'CREATE TABLE trimmed PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 10001) AS g (k)',
              'DELETE FROM trimmed WHERE k = 1',
              'CREATE TABLE quiet (k int) PARTITIONED BY HASH (k)')
        # The system compacts at four runs, and waits three seconds. The backup must come before that.
        for _ in range(5):
            s.run('TRUNCATE quiet')
            for i in range(6):
                s.run(f'INSERT INTO quiet SELECT k FROM generate_series({i * 100 + 1}, {i * 100 + 100}) AS g (k)')
            c.stowage('catalog backup', f'{c.scratch}/backup')
            if s.rows("SELECT files FROM system.tables WHERE name = 'quiet'")[0][0] >= 18:
                break
        else:
            raise AssertionError('the table was always compacted before the backup')
        before = files(c, 'worker-0')
        s.run('DELETE FROM trimmed WHERE k <= 30')
        assert wait_for(lambda: s.rows("SELECT files FROM system.tables WHERE name = 'quiet'")[0][0] < 18, 40)
        wait_for(lambda: all(len(before - files(c, f'worker-{i}')) >= 19 for i in range(3)), 15)
        time.sleep(1)

        c.stowage('down')
        shutil.rmtree(f'{c.dir}/catalog-0')
        c.stowage('catalog restore', f'{c.scratch}/backup')
        c.stowage('up')
        s = c.session()
        assert wait_for(lambda: len(workers_up(s)) == 3, 30)
        expect_equal('a table that was never compacted survives', s.outcome('SELECT sum(k) FROM control'), [(5050,)])
        expect_equal('a table that no client touched after the backup survives',
                     s.outcome('SELECT count(*), sum(k) FROM quiet'), [(600, 180300)])
        expect_equal('the rows that were never deleted survive',
                     s.outcome('SELECT count(*) FROM trimmed WHERE k + 0 > 30'), [(9971,)])


main(reproduce)
