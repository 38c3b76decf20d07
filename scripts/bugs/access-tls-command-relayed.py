"""Security: even after `stowage up --tls`, a process on a stopped coordinator's port takes over the session of `stowage sql`, and so becomes admin.

Promise: docs/guarantees.md: a process without the cluster's secrets "learns nothing and can do nothing". docs/security.md advises `up --tls` against this.
Shown: the process declines TLS to the command, relays its login over TLS to the other coordinator, and creates a superuser.
Cause: on loopback the commands required neither TLS nor channel binding.
"""
from _relay import Relay
from harness import cluster, expect, main


def reproduce():
    with cluster(coordinators=2) as c:
        c.stowage('up', '--tls')
        relay = Relay(c)
        for _ in range(30):
            c.stowage('sql', '-c', 'SELECT 1', check=False)
            if relay.called:
                break
        assert relay.called, 'no command tried the first coordinator'
        relay.join(60)
        expect('the process ran nothing as admin', not relay.stolen, 'it created a superuser')


main(reproduce)
