"""Security: on loopback without TLS, a local process that holds a stopped coordinator's port can take over a client's session.

Promise: docs/guarantees.md: a process without the cluster's secrets "learns nothing and can do nothing".
Shown: a coordinator is killed, and a process listens on its port. From there it can relay admin's login to the other coordinator, and keep the session. With no coordinator left, it can ask for the password.
Only root can act as another account. For others, this tries only the options that give the cluster's own account no advantage.
Cause: without TLS, nothing ties a SCRAM login to its connection, and nothing kept the port from others. See journal/bugs/access-loopback-session-relayed.md.
"""
import os
import signal
import socket
import time

from _relay import act_as, is_listened_on, port_of
from _security import is_running
from harness import cluster, expect, expect_equal, main

NOBODY = 65534


def can_listen(host, port, options):
    act_as(NOBODY)
    try:
        with socket.socket(socket.AF_INET6 if ':' in host else socket.AF_INET) as listener:
            for option in options:
                listener.setsockopt(socket.SOL_SOCKET, option, 1)
            listener.bind((host, port))
            listener.listen()
            return True
    except OSError:
        return False
    finally:
        act_as(os.geteuid())


def ways_to_take(ports):
    deadline = time.monotonic() + 60
    while any(map(is_listened_on, ports)):
        assert time.monotonic() < deadline, 'connections to the stopped coordinator are not refused'
        time.sleep(0.1)
    ways = [(), (socket.SO_REUSEADDR,)]
    if os.geteuid() == 0:
        ways += [(socket.SO_REUSEPORT,), (socket.SO_REUSEADDR, socket.SO_REUSEPORT)]
    return [(host, port, way) for port in ports for host in ('127.0.0.1', '0.0.0.0', '::ffff:127.0.0.1', '::') for way in ways if can_listen(host, port, way)]


def kill(nodes):
    for node in nodes:
        os.kill(node['pid'], signal.SIGKILL)
    while any(is_running(node['pid']) for node in nodes):
        time.sleep(0.1)


def reproduce():
    with cluster() as c:
        # The first was started alone, and the second is new to it.
        c.stowage('up', '--coordinators', 2)
        console = int(c.status()['console'].rsplit(':', 1)[1])
        first, second = (0, [port_of(c.url(0)), console]), (1, [port_of(c.url(1))])
        # After the first round, the guard is a coordinator that was itself started on a guarded port.
        for stopped, ports in (second, first, second):
            os.kill(c.nodes('coordinator')[stopped]['pid'], signal.SIGKILL)
            taken = ways_to_take(ports)
            expect(f'no other process can listen in the place of coordinator {stopped}', not taken, taken[:1])
            c.stowage('up')
            expect_equal('the coordinator comes back', c.session(coordinator=stopped).outcome('SELECT 1'), [(1,)])
        for survivor in ('catalog', 'worker'):
            kill([node for node in c.nodes() if node['role'] != survivor])
            taken = ways_to_take(first[1] + second[1])
            expect(f'nor can it while only a {survivor} runs', not taken, taken[:1])
            c.stowage('up')
            expect_equal('the cluster comes back', c.session().outcome('SELECT 1'), [(1,)])


main(reproduce)
