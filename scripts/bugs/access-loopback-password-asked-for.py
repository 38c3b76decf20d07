# Open: rank 2.
"""Security: while every node of a local cluster is down, a local process that holds a coordinator's port can ask a client for its password, and clients with their default settings send it.

Promise: docs/guarantees.md: a process without the cluster's secrets "learns nothing and can do nothing".
Shown: the whole cluster is down. A process on the coordinator's port asks for the password in the clear, and psycopg2 sends admin's.
Cause: the protocol lets the listener choose the way to log in. No node takes part, so only the client can refuse.
Until it is fixed: use `stowage up --tls`, and connect with channel_binding=require. See journal/bugs/access-loopback-password-asked-for.md.
"""
import contextlib
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

import psycopg2

from _relay import GSS_REQUEST, SSL_REQUEST, port_of, read_message
from harness import cluster, expect, main

CLEARTEXT_PASSWORD = 3


def ask(listener):
    client, _ = listener.accept()
    with client, contextlib.suppress(EOFError, OSError):
        while struct.unpack('!i', read_message(client, 0)[4:8])[0] in (SSL_REQUEST, GSS_REQUEST):
            client.sendall(b'N')
        client.sendall(b'R' + struct.pack('!ii', 8, CLEARTEXT_PASSWORD))
        return read_message(client)
    return b''


def reproduce():
    with cluster(workers=2) as c:
        url = c.url()
        c.stowage('down')
        with socket.create_server(('127.0.0.1', port_of(url))) as listener, ThreadPoolExecutor() as threads:
            listener.settimeout(60)
            answer = threads.submit(ask, listener)
            with contextlib.suppress(psycopg2.OperationalError):
                psycopg2.connect(url).close()
            expect('the process learned no password', urlparse(url).password.encode() not in answer.result(), "it has admin's")


main(reproduce)
