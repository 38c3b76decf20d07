# Open: rank 2.
"""Crash: about 50 sessions that do not read the result of a query of pg_catalog run the coordinator out of heap.

Promise: docs/security.md, "Limits on clients": the pages of open results of all sessions take at most a quarter of the heap.
Shown: each session sends one query whose result has 19 MB, and reads nothing. A coordinator of 1 GB dies near the 49th.
Cause: rows of system tables and of pg_catalog are held whole, outside the sessions' pool (journal/client-limits.md, "Not counted").
Fix: charge those rows to the pool for as long as they are held.
"""
import os
import socket
import struct
import time
from _overload import dead
from harness import Session, cluster, expect, expect_equal, main

QUERY = 'SELECT repeat(typname, 20000) || i FROM pg_type, generate_series(1, 3) g(i)'


def reproduce():
    with cluster() as c:
        admin, nodes, url, held = c.session(), c.nodes(), c.url(), []
        expect('a client that reads gets its rows', isinstance(admin.outcome(QUERY), list))
        while len(held) < 120 and not dead(nodes):
            try:
                session = Session(url)
            except Exception:
                time.sleep(2)
                break
            raw = socket.socket(fileno=os.dup(session.connection.fileno()))
            raw.sendall(b'Q' + struct.pack('>i', len(QUERY) + 5) + QUERY.encode() + b'\0')
            held.append((session, raw))
            time.sleep(0.25)
        time.sleep(5)
        expect('every node outlives clients that do not read', not dead(nodes), f'{dead(nodes)} died with {len(held)} such clients')
        expect_equal('another session is still served', admin.outcome('SELECT 1'), [(1,)])


main(reproduce)
