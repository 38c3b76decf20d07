# Open: rank 2.
"""Hang: valid statements are planned for tens of seconds or for minutes, and one outlasts its statement_timeout.

Promise: the brief, "Planning must stay under 3 seconds per job", which names a job of 25 operators with several key sets each.
    docs/guarantees.md: a timeout stops a job within about a second, also during planning.
Shown, as the coordinator's processor time for EXPLAIN: see the cases below. The join of 1,500 columns was still being planned 20 s after
    its timeout of 30 s.
Cause: the planner counts steps, but the cost of a step grows with the number of keys, columns and expanded views, and some loops never
    look for a cancellation.
Fix: one budget for the whole of planning, from text to checked plan, with a clock behind the counts. When it runs out, take the best plan so
    far or a plain one. Refusing is right only beyond the documented limits, and must be quick too.
"""
import os
import signal
import threading
import time
from _overload import cpu_seconds
from harness import cluster, expect, main

SLACK = 2  # The process's time includes the compiler's and the collector's.


def joins(table, count):
    return f'SELECT count(*) FROM {table} a0 ' + ' '.join(f'NATURAL JOIN {table} a{i}' for i in range(1, count))


CASES = [  # Name, statement, and whether it may be refused as too large.
    ('control: 12 tables joined on 20 columns', joins('w20', 12), False),
    ('25 tables joined on 150 columns', joins('w150', 25), False),
    ('25 tables joined on 1,500 columns', joins('w1500', 25), True),
    ('200 windows', 'SELECT ' + ','.join(f'rank() OVER (PARTITION BY c{i} ORDER BY c{i + 1})' for i in range(200)) + ' FROM w1500', True),
    ('a MERGE with 600 clauses', 'MERGE INTO w1500 w USING (SELECT 1 k) s ON w.c0 = s.k '
     + ' '.join(f'WHEN MATCHED AND w.c1 = {i} THEN UPDATE SET c{i + 2} = {i}' for i in range(600)), True),
    ('400 uses of a view with a long IN list', 'SELECT count(*) FROM (' + ' UNION ALL '.join(['SELECT c0 FROM listed'] * 400) + ') x', True),
]


def reproduce():
    with cluster() as c:
        for width in (20, 150, 1500):
            c.session().run(f'CREATE TABLE w{width} (' + ','.join(f'c{i} int' for i in range(width)) + ')')
        c.session().run('CREATE VIEW listed AS SELECT c0 FROM w20 WHERE c0 IN (' + ','.join(map(str, range(60_000))) + ')')
        for name, sql, may_be_refused in CASES:
            session, coordinator, got = c.session(), c.nodes('coordinator')[0], []
            session.run("SET statement_timeout = '15s'")
            before = cpu_seconds(coordinator)
            thread = threading.Thread(target=lambda: got.append(session.outcome('EXPLAIN ' + sql)), daemon=True)
            thread.start()
            thread.join(25)
            used = cpu_seconds(coordinator) - before
            ended = got and (isinstance(got[0], list) or may_be_refused and got[0].startswith('54'))
            expect(name, ended and used < 3 * SLACK, f'{used:.1f} s of processor time; {str(got[0])[:70] if got else "no answer 10 s after the timeout"}')
            if not got:
                os.kill(coordinator['pid'], signal.SIGKILL)
                time.sleep(1)
                c.stowage('up')


main(reproduce)
