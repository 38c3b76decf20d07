# Open: rank 3.
"""Broken promise: a keyed message or batch of several writes that is sent once to a coordinator of the release before version 5, and once to one of this
release, gets 22023 instead of its first outcome. It writes nothing. No fix is possible, since the older release records the key for the first write alone.

Promise: docs/sql.md, a job that is sent again under its key within 24 hours returns the first outcome.
The older release is not at hand, so the script sends the separate jobs that it makes of the message.
"""
import os

from harness import cluster, expect_equal, main

STATEMENTS = ["SET job_key = 'k'", 'INSERT INTO t VALUES (1)', 'INSERT INTO t VALUES (2)']


def reproduce():
    os.environ['STOWAGE_JAVA_OPTIONS'] = os.environ.get('STOWAGE_JAVA_OPTIONS', '') + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE t (i int)', *STATEMENTS)
        expect_equal('the repeat gets the first outcome', c.session().outcome('; '.join(STATEMENTS)), None)
        expect_equal('there are two rows', c.session().rows('SELECT count(*) FROM t'), [(2,)])


main(reproduce)
