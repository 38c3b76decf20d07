# Open: rank 2.
"""Security: a client without any password uses up the coordinator's network buffers, and other users' queries then fail.

Promise: docs/console.md limits a request to 256 KB and a coordinator to 256 connections, which is 64 MB. docs/guarantees.md: a process that lacks the cluster's
secrets "can do nothing".
Shown: a client keeps 250 connections open. Each begins a chunked POST, with 1,000 chunks of one byte and a chunk extension of 4,000 bytes, and does not end it. Each
body counts as 1,000 bytes and holds 4 MB. That gigabyte exhausts the direct memory of a coordinator of up to 1 GB. Its connections to the workers use the same
memory, so queries fail with 58030, "Cannot reserve 65536 bytes of direct buffer memory". The client must go on replacing the connections that are closed;
after one burst, the coordinator recovers.
Cause: gateway/http/CoordinatorHttpServer.java: HttpObjectAggregator counts only the content, and keeps up to 1,024 slices of the buffers that it arrived in. The
failure is confirmed; the cause is read from the code.
Fix: count all the bytes that a connection has sent for one request, or copy each piece of content out of its buffer (setMaxCumulationBufferComponents(2)).
"""
import collections
import contextlib
import socket
import threading
import time

from _security import Background
from harness import cluster, expect_equal, main

REQUEST = b'POST /api/jobs HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n' + (b'1;' + b'x' * 4000 + b'\r\nA\r\n') * 1000


def fetch(session):
    """Rows of 3 MB that do not compress, so that the coordinator needs new buffers for them."""
    sql = "SELECT string_agg(md5(i::text), '') FROM generate_series(1, 600000) g(i) GROUP BY i % 6"
    outcome = Background(session, sql).wait(40)
    return len(outcome) if isinstance(outcome, list) else outcome


def keep_sending(port, stop):
    """The coordinator closes the connections for which it has no buffers, so new ones take their places."""
    held = collections.deque()
    while not stop.is_set():
        with contextlib.suppress(OSError):
            held.append(socket.create_connection(('127.0.0.1', port), timeout=10))
            held[-1].sendall(REQUEST)
        if len(held) > 250:
            held.popleft().close()
        time.sleep(0.01)


def reproduce():
    with cluster(coordinator_memory='640m') as c:
        session = c.session()
        port = int(c.status()['console'].rsplit(':', 1)[1])
        expect_equal('control: the query returns its rows', fetch(session), 6)

        stop = threading.Event()
        threading.Thread(target=keep_sending, args=(port, stop), daemon=True).start()
        try:
            outcome, deadline = 6, time.monotonic() + 40
            while outcome == 6 and time.monotonic() < deadline:
                outcome = fetch(session)
        finally:
            stop.set()
        expect_equal('the query returns its rows beside the unfinished requests', outcome, 6)


main(reproduce)
