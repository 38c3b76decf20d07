"""Crash: many queries at once of tables whose definitions have tens of megabytes fill the heap of a small catalog's leader.

Promise: docs/guarantees.md: "One statement does not take a node down".
Shown: a user makes 20 tables with a DEFAULT of 6 MB each, and names ten of them in a SELECT in each of 20 sessions. The member of 400 MB exits.
It starts again, and loses nothing.
Cause: CatalogClientService.answer encodes any number of answers at once, and RpcFrameWriter queues up to 256 MB of them for each connection.
Fix: count an answer's bytes from before it is encoded until it has been sent, and let large ones take turns.
"""
import threading

from _overload import dead
from _store import wait_for
from harness import Session, cluster, expect, main


def reproduce():
    with cluster(workers=2, coordinator_memory='4g') as c:
        nodes = c.nodes('catalog')
        c.session().run("CREATE USER mal PASSWORD 'pw-mal-123'")
        url, text = c.url(0, 'mal', 'pw-mal-123'), '\u20ac' * 2_000_000
        Session(url).run(*(f"CREATE TABLE w{i} (k int, u text DEFAULT '{i}{text}')" for i in range(20)))
        query = ' UNION ALL '.join(f'SELECT k FROM w{i}' for i in range(10))
        readers = [threading.Thread(target=Session(url).outcome, args=(query,), daemon=True) for _ in range(20)]
        for reader in readers:
            reader.start()
        wait_for(lambda: dead(nodes) or not any(reader.is_alive() for reader in readers), 45)
        expect('the catalog outlives the queries', not dead(nodes), f'{dead(nodes)} died')


main(reproduce)
