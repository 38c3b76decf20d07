# Open: rank 1.
"""Crash: one HTTP connection that has not logged in fills the coordinator's heap, and the coordinator exits.

Promise: docs/guarantees.md: "A process that lacks the cluster's secrets is provided for: it learns nothing and can do nothing".
docs/console.md limits a request to 256 KB and a coordinator to 256 connections.
Shown: a client connects to the console's port, never reads, and repeats the 29 bytes "GET / HTTP/1.1\\r\\nExpect: x\\r\\n\\r\\n".
The heap grows by about ten times what it sends, until "Terminating due to java.lang.OutOfMemoryError". A coordinator of 1 GB
died after 116 MB. Neither a password nor TLS is needed, and the same can be done to every coordinator, again after each restart.
Cause: gateway/http/CoordinatorHttpServer.java, the pipeline. Netty's HttpObjectAggregator answers an unknown Expect header (417)
by itself, so the request never reaches HttpConnectionHandler.channelRead0, which is the only guard against pipelining. Nothing
stops reading while the channel is not writable, so the unsent replies pile up. The crash is confirmed; the cause is read from the
code. The aggregator's other replies (100 and 413) take the same way.
Fix: close a connection, or stop reading from it, whenever its channel is not writable, whichever handler wrote. Close after a 413 or 417.
"""
import contextlib
import socket
import time
import urllib.request

from _security import is_running, log_of
from harness import cluster, expect, expect_equal, main

REQUESTS = b'GET / HTTP/1.1\r\nExpect: x\r\n\r\n' * 2000
MOST_BYTES = 200 << 20


def reproduce():
    with cluster(coordinator_memory='400m') as c:
        console = c.status()['console']
        pid = c.nodes('coordinator')[0]['pid']
        expect_equal('control: /health answers', urllib.request.urlopen(console + '/health').status, 200)

        sent, deadline = 0, time.monotonic() + 55
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.connect(('127.0.0.1', int(console.rsplit(':', 1)[1])))
            client.settimeout(15)
            # A coordinator that closes the connection, or stops reading from it, is right.
            with contextlib.suppress(OSError):
                while sent < MOST_BYTES and time.monotonic() < deadline:
                    client.sendall(REQUESTS)
                    sent += len(REQUESTS)
            time.sleep(2)
        expect('the coordinator outlives a client that does not read', is_running(pid),
               f'it exited after {sent >> 20} MB: {log_of(c, "coordinator-0").strip()[-90:]}')
        if is_running(pid):
            expect_equal('it still takes jobs', c.session().outcome('SELECT 1'), [(1,)])


main(reproduce)
