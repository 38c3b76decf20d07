# Open: rank 2.
"""Broken promise: a coordinator whose clock is a day ahead tells the repeat of a committed transaction that it failed.

Promise: P21, P58 and P73 of PROMISES.md. docs/catalog.md, "No single clock decides anything", and docs/guarantees.md, "Clocks may
disagree" and "Any other error: Nothing was published, or ever will be."
Shown: a keyed transaction copies a staging table into a target and drops it. It is committed through one coordinator, and sent again, as
after a lost reply, through another whose clock is 25 hours ahead. That one runs the writes in earnest and answers 42P01, which says that
nothing was published. A client that stages the rows again under a new key has them twice. Needs libfaketime.
Cause (confirmed): coordinator/.../lifecycle/CatalogSessionWorkspaces.java, hasSucceeded, searches the job history back from the
coordinator's own Instant.now(), and not the catalog's store of keys. recordFailedCommit is then told by the catalog that the key has
another job, and drops that answer.
Fix: ask the catalog who holds the key (JobRecordStore.holderOfKey), and let recordFailedCommit return that outcome.
"""
import glob
import os
import signal
import time

from harness import cluster, expect, expect_equal, main

TRANSACTION = ['BEGIN', 'INSERT INTO t SELECT * FROM staging', 'DROP TABLE staging', 'COMMIT']


def send(session):
    """The first error, or None."""
    session.run("SET job_key = 'night'")
    return next((error for error in map(session.outcome, TRANSACTION) if error), None)


def reproduce():
    with cluster(coordinators=2) as c:
        second = c.nodes('coordinator')[1]
        os.kill(second['pid'], signal.SIGKILL)
        while c.nodes('coordinator')[1]['pid']:
            time.sleep(.2)
        ahead = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': '+25h',
                 'FAKETIME_DONT_FAKE_MONOTONIC': '1', 'FAKETIME_FORCE_MONOTONIC_FIX': '0', 'FAKETIME_DISABLE_SHM': '1'}
        os.environ.update(ahead)
        c.stowage('up', '--only', second['name'])
        for name in ahead:
            del os.environ[name]
        c.stowage('up')
        hours = (c.session(1).rows('SELECT now()')[0][0] - c.session(0).rows('SELECT now()')[0][0]).total_seconds() / 3600
        assert round(hours) == 25, hours

        s = c.session(0)
        s.run('CREATE TABLE t (i int)', 'CREATE TABLE staging AS SELECT 1 AS i')
        expect_equal('control: the transaction is committed', send(c.session(0)), None)
        expect_equal('control: a coordinator with the right time recognizes the repeat', send(c.session(0)), None)
        error = send(c.session(1))
        expect('the other one does not say that nothing was published', not error or error.startswith(('08', '57P0', '40003')), error)
        expect_equal('control: the row is there once', s.rows('SELECT count(*) FROM t'), [(1,)])


main(reproduce)
