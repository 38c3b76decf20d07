# Open: rank 2.
"""Crash: a client without any password kills a small catalog member or worker through its health port.

Promise: docs/guarantees.md: "A process that lacks the cluster's secrets is provided for: it learns nothing and can do nothing". docs/security.md: the port of
--http only "tells anyone whether the node is up, and its /metrics".
Shown: 250 connections each send a request line of 370 KB and do not end it. A catalog member of 320 MB, which `stowage up` chooses on a small machine, exits with
OutOfMemoryError within seconds. A worker of 600 MB died of headers of that size too. The attack holds about 250 MB, so larger nodes survive unless their heap is already full.
Cause: cli/node/HealthCheckEndpoint.java, serve, allows 256 connections and leaves the JDK's limit of 380 KB on a request's head. The crash is confirmed; the cause is read from the code.
Fix: set sun.net.httpserver.maxReqHeaderSize to a few kilobytes.
"""
import contextlib
import re
import socket
import time
import urllib.request

from _security import is_running, log_of
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(catalog_memory='320m') as c:
        pid = c.nodes('catalog')[0]['pid']
        port = int(re.search(r'http=[\d.]+:(\d+)', open(f'/proc/{pid}/cmdline').read()).group(1))
        expect_equal('control: /health answers', urllib.request.urlopen(f'http://127.0.0.1:{port}/health').status, 200)

        with contextlib.ExitStack() as connections:
            for _ in range(250):
                with contextlib.suppress(OSError):
                    connections.enter_context(socket.create_connection(('127.0.0.1', port), timeout=5)).sendall(b'GET /' + b'x' * 370000)
            deadline = time.monotonic() + 12
            while is_running(pid) and time.monotonic() < deadline:
                time.sleep(0.2)
        expect('the catalog member outlives the requests', is_running(pid), log_of(c, 'catalog-0').strip()[-62:])


main(reproduce)
