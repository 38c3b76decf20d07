# Open: rank 2.
"""Broken promise: CANCEL JOB leaves the key of a COPY to a URL at 40003 for ever, although nothing was or will be published.

Promise: P22 and P44 of PROMISES.md. INTERFACE.md: 40003 means "send the job again under its key", and the key "returns the first
outcome". A key has one outcome. docs/guarantees.md has admitted since 2e2cdc19 that "sending it again settles nothing".
Shown: a keyed COPY to a folder is cancelled while its tasks are still computing, with no fault at all. Its own client gets 57014, so nothing
was published. Every repeat under the key gets 40003, so a client that follows the rule for 40003 sends it for ever, and system.jobs
says that the output may exist.
Cause (confirmed): catalog/.../state/JobCommandProcessor.java, endFromAfar, records "in doubt" for every job that writes outside and has
begun, because the catalog is never told when publishing begins. JobLifecycle.wasCancelledBeforePublishing knows better, and
corrects only its own client's answer.
Fix: record in the catalog that a job is about to publish, and fence that step as Commit is fenced. A job without the record has
definitely published nothing; one with it is finished and not cancelled.
"""
import concurrent.futures
import os
import time

from harness import cluster, expect, expect_equal, main

SLOW = 'SELECT max(md5(md5(i::text))) AS m FROM generate_series(1, 2000000000) g(i)'


def cancel_and_repeat(c, key, sql):
    """The SQLSTATEs that the job's own client gets, and then a repeat, which is given ten seconds to become definite."""
    def send():
        session = c.session()
        session.run(f"SET job_key = '{key}'")
        return str(session.outcome(sql))[:5]
    operator = c.session()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        first, deadline = pool.submit(send), time.monotonic() + 60
        while not (jobs := operator.rows(f"SELECT id FROM system.jobs WHERE job_key = '{key}' AND state = 'running'")):
            assert time.monotonic() < deadline and not first.done()
            time.sleep(.2)
        operator.run(f'CANCEL JOB {jobs[0][0]}')
        own, deadline = first.result(), time.monotonic() + 10
    while (again := send()) == '40003' and time.monotonic() < deadline:
        time.sleep(1)
    return own, again


def reproduce():
    with cluster() as c:
        os.mkdir(lake := f'{c.scratch}/lake')
        c.session().run(f"CREATE LOCATION lake 'file://{lake}'")
        expect_equal('control: a cancelled CREATE TABLE has one outcome', cancel_and_repeat(c, 'table', f'CREATE TABLE t AS {SLOW}'), ('57014', '57014'))
        own, again = cancel_and_repeat(c, 'export', f"COPY ({SLOW}) TO 'file://{lake}/report'")
        expect('control: no file has appeared', not [name for _, _, names in os.walk(lake) for name in names if not name.startswith('.')])
        expect_equal('the key of the cancelled COPY gets a definite outcome', again, '57014')
        expect('and its own client was told nothing else', own in ('57014', '40003'), own)


main(reproduce)
