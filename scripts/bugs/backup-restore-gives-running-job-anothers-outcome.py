"""Wrong answer: a keyed job that runs while `stowage restore` ends gets the outcome of a restored job, so a cancelled COPY runs on, and its repeat succeeds without any file.

Promise: docs/job-keys.md, a repeat gets the first sending's answers, and the same error if that failed or was cancelled.
Cause: JobRecordStore.adopt replaces only the ended jobs whose ids the backup has. An unfinished one keeps its id, the history
then has two jobs with it, and every lookup by id finds the restored one.
"""
import concurrent.futures
import os
import tempfile

from _store import wait_for
from harness import cluster, expect, expect_equal, main


def reproduce() -> None:
    with tempfile.TemporaryDirectory(prefix='stowage-bug-') as backup:
        with cluster(workers=2) as source:
            source.session().run('CREATE TABLE t (n INT)', *['INSERT INTO t VALUES (1)'] * 10)
            source.stowage('backup', backup)
        with concurrent.futures.ThreadPoolExecutor() as pool, cluster(workers=2) as c:
            s, client = c.session(), c.session()
            s.run(f"CREATE LOCATION lake '{c.scratch}/lake'")
            for key in ('control', 'beside-restore'):
                target = f'{c.scratch}/lake/{key}.csv'
                copy = f"SET job_key = '{key}'; COPY (SELECT max(md5(g::text)) FROM generate_series(1, 100000000000) AS g) TO '{target}'"
                running = f"SELECT id FROM system.jobs WHERE state = 'running' AND sql_text LIKE 'COPY%{key}%'"
                first = pool.submit(client.outcome, copy)
                assert wait_for(lambda running=running: s.rows(running), 30, 0.2)
                if key != 'control':
                    refused = c.stowage('restore', backup, check=False)
                    expect('the restore names the job that is in its way', refused.returncode and 'has not ended' in refused.stderr, refused)
                for job, in s.rows(running):
                    s.run(f'CANCEL JOB {job}')
                told = first.result() if wait_for(first.done, 15, 0.2) else 'still running'
                expect_equal(f'{key}: CANCEL JOB stops the COPY', str(told).split(':')[0], '57014')
                expect_equal(f'{key}: its repeat fails', str(c.session().outcome(copy))[:5], '57014')
                assert not os.path.exists(target)
                expect_equal(f'{key}: no two jobs have one id', s.rows('SELECT id FROM system.jobs GROUP BY id HAVING count(*) > 1'), [])
            c.stowage('restore', backup)
            expect_equal('afterwards the restore succeeds', s.rows('SELECT count(*) FROM t'), [(10,)])


main(reproduce)
