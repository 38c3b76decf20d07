# Open: rank 3.
"""Broken promise: until the upgrade to cluster version 5 is finalized, system.jobs shows a write that was rolled back as done.

Promise: P27 with W8 (a job's state agrees with what its client was told, and done means published).
Cause: the catalog changes such a job to cancelled only from version 5 on, since members of the release before must get the same state from the same log.
With the argument `finalized` the cluster starts at version 5, and the check holds.
"""
import os
import sys

from harness import cluster, expect_equal, main


def reproduce():
    if sys.argv[1:] != ['finalized']:
        os.environ['STOWAGE_JAVA_OPTIONS'] = os.environ.get('STOWAGE_JAVA_OPTIONS', '') + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        session = c.session()
        session.run('CREATE TABLE t (i int)', 'BEGIN', 'INSERT INTO t VALUES (1)', 'ROLLBACK')
        expect_equal('the write is cancelled', session.rows("SELECT state FROM system.jobs WHERE sql_text = 'INSERT INTO t VALUES (1)'"), [('cancelled',)])


main(reproduce)
