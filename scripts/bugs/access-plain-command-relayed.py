"""Security: on a local cluster without TLS, another account's process on a stopped coordinator's port takes over the session of `stowage sql`.

Promise: docs/guarantees.md: a process without the cluster's secrets "learns nothing and can do nothing".
Shown: the process relays the command's login to the other coordinator, and creates a superuser. Only root can act as another account, so for others this checks nothing.
Cause: the commands logged in to whatever listened on the port.
"""
import os

from _relay import Relay
from harness import cluster, expect, expect_equal, main

NOBODY = 65534


def reproduce():
    if os.geteuid() != 0:
        return expect('not tried, since it takes root', True)
    with cluster(coordinators=2) as c:
        relay = Relay(c, account=NOBODY)
        expect_equal('the command goes on to the other coordinator', c.stowage('sql', '-c', 'SELECT 1', check=False).returncode, 0)
        relay.join(60)
        assert relay.called, 'the command did not try the first coordinator'
        expect('the process ran nothing as admin', not relay.stolen, 'it created a superuser')


main(reproduce)
