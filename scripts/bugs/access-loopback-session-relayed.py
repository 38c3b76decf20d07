# Open: rank 2.
"""Security: on loopback without TLS, a local process that holds a stopped coordinator's port can take over a client's session.

Promise: docs/guarantees.md: a process without the cluster's secrets "learns nothing and can do nothing".
Shown: the process relays admin's login to the other coordinator, and then creates a superuser in that session.
Cause: without TLS, nothing ties a SCRAM login to its connection, and the coordinator cannot tell this relay from a proxy.
Until it is fixed: use `stowage up --tls`, and connect with channel_binding=require. See journal/bugs/access-loopback-session-relayed.md.
"""
import contextlib

import psycopg2

from _relay import Relay
from harness import cluster, expect, main


def reproduce():
    with cluster(coordinators=2) as c:
        url = c.url(0)
        relay = Relay(c)
        with contextlib.suppress(psycopg2.OperationalError):
            psycopg2.connect(url).close()
        relay.join(60)
        assert relay.called
        expect('the process ran nothing as admin', not relay.stolen, 'it created a superuser')


main(reproduce)
