# Open: rank 1.
"""Security: a COPY to a URL is published after its user's right on the location was revoked, and even after the user was dropped.

Promise: docs/sql.md: "A job's right to read is checked as it pins its inputs, and its right to write as it publishes: after a REVOKE a running job may
finish reading, but cannot write." After DROP USER, "the user's jobs publish nothing".
Shown: a user starts a slow COPY (...) TO 'file' that replaces a report. While it is still computing, admin sends REVOKE ... ON LOCATION, or DROP USER, which
returns. Seconds later the COPY succeeds and the report is replaced. The user chooses how slow the query is, so this can be hours later. Writes to Iceberg
take the same way.
Cause: coordinator/statement/AttemptContext.java, publishOutside, calls ExternalSink.commit without asking the catalog. The right is checked only
when the job is planned, in CopyToLocationPlanner.sink and in IcebergWritePlanner. DROP USER does not cancel the user's jobs either. Confirmed for COPY; read from the code for Iceberg.
Fix: just before publishing, have the catalog confirm that the attempt is live, that its user exists, and that the user still has INSERT on the location.
"""
import os
import time

from _security import Background, users
from harness import cluster, expect, expect_equal, main

SLOW = "COPY (SELECT 'replaced' FROM generate_series(1, 1500000000) g(i) WHERE i % 1499999999 = 0) TO '{}'"


def reproduce():
    with cluster() as c:
        admin = c.session()
        lake = os.path.join(c.scratch, 'lake')
        os.mkdir(lake)
        admin.run(f"CREATE LOCATION lake '{lake}'")
        for name, command in (('ann', 'REVOKE ALL ON LOCATION lake FROM ann'), ('bob', 'DROP USER bob')):
            session, = users(c, name)
            report = os.path.join(lake, name + '.csv')
            admin.run(f'GRANT INSERT ON LOCATION lake TO {name}')
            session.run(f"COPY (SELECT 'original') TO '{report}'")
            expect_equal('control: a user with the right can write', open(report).read(), 'original\n')

            copy = Background(session, SLOW.format(report))
            while not admin.rows("SELECT id FROM system.jobs WHERE state = 'running' AND user_name = %s", (name,)):
                assert copy.is_alive(), copy.result
                time.sleep(0.05)
            admin.run(command)
            assert open(report).read() == 'original\n', 'the COPY was too fast to tell'
            outcome = copy.wait(240)
            assert not copy.is_alive(), 'the COPY has not ended'
            expect(f'after {command} the running COPY publishes nothing', open(report).read() == 'original\n',
                   f'the file was replaced, and the COPY returned {outcome or "success"}')


main(reproduce)
