# Open: rank 1.
"""Lost data: after a restore, a COPY that was running at the time of the backup runs again, and replaces newer, confirmed files outside the cluster.

Promise: docs/guarantees.md: faults never cost "a confirmed write". A restore
gives up what the catalog learnt after the backup; nothing says that it destroys output in other stores. docs/catalog.md: a backup is taken "while jobs run".
Shown: Monday's COPY with OVERWRITE is running when the backup is taken, and then succeeds. Tuesday's COPY replaces its output, and succeeds. The backup is
restored. With no statement from any client, and before `catalog resume`, the report in the bucket goes back to Monday's.
In a separate trial, an Iceberg INSERT that was queued at the backup was appended again if its snapshot had been expired before the restore, and not otherwise.
Cause (confirmed): coordinator/.../lifecycle/JobRecovery.java, resume, takes the backup's unfinished jobs for those of a dead coordinator. They ended long ago, and
the restored catalog cannot know how.
Fix: let a restore end the unfinished jobs that write outside the cluster with 40003, "its output may exist".
"""
import shutil
import threading

from _files import S3, Background, wait_until
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(layout_budget=0) as c:
        s, store, reached, opened = c.session(), S3(), threading.Event(), threading.Event()
        store.create_location(s)
        copy = "COPY (SELECT '{}' AS day) TO 's3://b/report' (OVERWRITE)".format
        read = "SELECT day FROM read_parquet('s3://b/report')"

        def slow(operation, key):
            if operation in ('CREATE', 'PUT'):
                reached.set()
                opened.wait(30)
        store.before = slow
        monday = Background(c.session(), copy('Monday'))
        assert reached.wait(30)
        c.stowage('catalog backup', f'{c.scratch}/backup')
        opened.set()
        assert monday.result() is None, monday.outcome
        s.run(copy('Tuesday'))
        expect_equal('control: the report before the restore', s.outcome(read), [('Tuesday',)])

        c.stowage('down')
        shutil.rmtree(f'{c.dir}/catalog-0')
        c.stowage('catalog restore', f'{c.scratch}/backup')
        c.stowage('up')
        s = c.session()
        wait_until(lambda: not s.rows("SELECT id FROM system.jobs WHERE state IN ('queued', 'running')"), 40)
        expect_equal('the report after the restore', s.outcome(read), [('Tuesday',)])


main(reproduce)
