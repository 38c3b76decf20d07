# Open: rank 1.
"""Lost data: `stowage drain` says that a worker "may be stopped" while a running job is still writing to it, and that job is then confirmed on it.

Promise: docs/catalog.md, drain "moves a worker's files to the others while jobs run, and returns when it may be stopped". docs/operations.md,
"Retire a worker: `stowage drain WORKER`, and then stop it". docs/guarantees.md, a job is done only once its files are on two machines.
Shown: a CREATE TABLE AS is running on a cluster of five workers, and the three that it writes to are drained, as when old machines are replaced. The
drains return at once with "holds nothing that is needed, and may be stopped". The job ends, and is confirmed. The three are retired, and the table has
no copy left. Repair would have moved it, but only some seconds later, or up to an hour on a full network. With a single drained worker, a confirmed
table is left with one copy until its third has been made.
Cause (confirmed): cli/.../WorkerDrain.java, await counts only published files, and not attempts that began before the mark was set.
catalog/.../state/JobCommandProcessor.java, isValidHolder counts a draining worker as one of the two machines.
Fix: let the drain also wait for all attempts that are older than its mark, or let Commit ask for two machines that are not being drained.
"""
import concurrent.futures
import os
import shutil
import signal
import time

from _store import is_running, min_copies, wait_for
from harness import cluster, expect_equal, main

JOB_SECONDS = 20


def slow_job(effort):
    """One task, whose time follows `effort`. A table of this name always has the same three workers."""
    return (f'CREATE OR REPLACE TABLE t UNPARTITIONED PARTITIONS 1 AS '
            f'SELECT k, length(md5(repeat(k::text, {effort}))) AS v FROM generate_series(1, 60000) AS g (k)')


def seconds_for(session, sql):
    started = time.monotonic()
    session.run(sql)
    return time.monotonic() - started


def reproduce():
    with cluster(workers=5, worker_memory='500m', layout_budget=0) as c, concurrent.futures.ThreadPoolExecutor(4) as threads:
        s, writer = c.session(), c.session()
        effort = int(500 * JOB_SECONDS / min(seconds_for(writer, slow_job(500)) for _ in range(3)))
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        (machines,), = s.rows("SELECT machines FROM system.partitions WHERE table_name = 't'")
        old = [each for each in c.nodes('worker') if each['machine'] in machines]
        s.run('DROP TABLE t')

        job = threads.submit(writer.outcome, slow_job(effort))
        assert wait_for(lambda: s.rows("SELECT 1 FROM system.jobs WHERE target = 't' AND state = 'running'"), 20, 0.1)
        time.sleep(0.5)
        assert not job.done(), 'the job was too quick'
        for drained in threads.map(lambda worker: c.stowage('drain', worker['name']), old):
            print(drained.stdout.splitlines()[-1], 'The job is', 'done.' if job.done() else 'still running.')
        expect_equal('the job is confirmed', job.result(), None)

        for worker in old:
            os.kill(worker['pid'], signal.SIGKILL)
        assert wait_for(lambda: not any(is_running(worker['pid']) for worker in old), 20, 0.05)
        for worker in old:
            shutil.rmtree(worker['dir'])
        expect_equal('the confirmed table survives the retirement', s.outcome('SELECT count(*), min(v + k) FROM t'), [(60000, 33)])


main(reproduce)
