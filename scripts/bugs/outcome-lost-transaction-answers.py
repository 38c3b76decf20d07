# Open: rank 2.
"""Wrong answer: after its coordinator was paused, a transaction's queries of the catalogs silently leave out its own tables and rows.

Promise: P5 and P68 of PROMISES.md. docs/clients.md says of the catalogs that "what your open transaction has changed" is included, and
docs/guarantees.md that a pause costs time, "but never a right answer".
Shown: a transaction creates a table, and its coordinator is then paused until it is declared dead. A query of the table gets 40001, which is right.
But `to_regclass` returns NULL, `information_schema.columns` has no rows for it, and `system.tables` has the row counts of before the transaction,
all without an error. Tools such as dbt decide from those answers what to do next. The later COMMIT does fail.
In a fault run, an ADD LAYOUT that was under way was likewise planned against the published table, and got 42710 for a layout that it had dropped.
Cause (confirmed): catalog/.../schema/Namespace.java, keyOf and keysAfter, fall back on the published objects when the transaction's
workspace is gone. Only conflictOver and keyForChange notice that, and the listings do not call them.
Fix: let every query in the scope of a lost transaction fail, at one place, as WorkspaceRegistry.namespaceOf could.
"""
import os
import signal
import time

from harness import cluster, expect, main

QUERIES = ['SELECT i FROM fresh', "SELECT to_regclass('fresh')::text", "SELECT column_name FROM information_schema.columns WHERE table_name = 'fresh'",
           "SELECT row_count FROM system.tables WHERE name = 't'"]


def reproduce():
    with cluster(coordinators=2) as c:
        other, first = c.session(1), c.nodes('coordinator')[0]
        other.run('CREATE TABLE t (i int)')
        sessions, before = {query: c.session(0) for query in QUERIES}, {}
        for query, session in sessions.items():
            session.run('BEGIN', 'CREATE TABLE fresh AS SELECT 5 AS i', 'INSERT INTO t VALUES (1)')
            before[query] = session.rows(query)
        expect('control: the transaction sees its own writes', list(before.values()) == [[(5,)], [('fresh',)], [('i',)], [(1,)]], before)

        os.kill(first['pid'], signal.SIGSTOP)
        deadline = time.monotonic() + 60
        while other.rows('SELECT state FROM system.nodes WHERE name = %s', [first['name']]) == [('up',)] and time.monotonic() < deadline:
            time.sleep(.5)
        os.kill(first['pid'], signal.SIGCONT)

        for query, session in sessions.items():
            after = session.outcome(query)
            expect(f'{query} gives the same answer, or an error', isinstance(after, str) or after == before[query], f'got {after}, and before {before[query]}')


main(reproduce)
