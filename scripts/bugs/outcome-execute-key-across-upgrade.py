# Open: rank 3.
"""Broken promise: an EXECUTE with arguments that was committed under a key before the upgrade to version 5 was finalized gets 22023 if it is repeated
afterwards. It writes nothing, but the error's advice to choose another key would double its rows.

Promise: docs/sql.md, a job that is sent again under its key within 24 hours returns the first outcome.
Cause (confirmed): JobSubmissionCodec.fingerprint digests the arguments' values at version 4, and their words from version 5.
Fix: keep both digests, for a statement and for a transaction, and compare the words only if both sendings have them.
"""
import os

from harness import cluster, expect_equal, main


def send(c):
    session = c.session()
    session.run('PREPARE p(int) AS INSERT INTO t VALUES ($1)', "SET job_key = 'k'")
    return session.outcome('EXECUTE p(7)')


def reproduce():
    options = os.environ.get('STOWAGE_JAVA_OPTIONS', '')
    os.environ['STOWAGE_JAVA_OPTIONS'] = options + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE t (i int)')
        expect_equal('the first sending is committed', send(c), None)
        c.stowage('down')
        os.environ['STOWAGE_JAVA_OPTIONS'] = options
        c.stowage('up')
        c.stowage('upgrade', '--finalize')
        # So that the coordinator has certainly heard of it.
        c.stowage('down')
        c.stowage('up')
        expect_equal('the repeat gets the first outcome', send(c), None)
        expect_equal('there is one row', c.session().rows('SELECT count(*) FROM t'), [(1,)])


main(reproduce)
