# Open: rank 1.
"""Hang: a few statements of one ordinary user freeze a coordinator for everybody: no login, no job, no cancel, not even /health.

Promise: docs/guarantees.md: "One statement does not take a node down", "Users get equal shares", and "A cancel or a timeout stops the job's work within about a
second". docs/security.md: "a short statement always gets in".
Shown: a user opens a few more sessions than the coordinator has cores, and sends in each a statement that computes for long on the coordinator itself. (1) A cross
join of pg_type with an expensive condition, which stays under the limit of 50 million rows for hours. (2) A PREPARE of 100 bytes with a slow regular expression in its LIMIT.
It is bound outside every queue, so it works with any number of cores, and it ignores statement_timeout. From then on admin cannot log in, an open session gets no answer to SELECT 1, and
/health times out. Cancel requests are not accepted, and closing the clients' sockets changes nothing. That lasts for as long as the statements do.
Cause: gateway/server/PostgresProtocolServer.java runs the accept loop and every session on virtual threads, as HttpConnectionHandler does with requests. A virtual
thread that computes is never preempted, so as many of them as there are cores keep all others from running. Nothing limits how many sessions parse,
bind or interpret at once, except the eight places for lookups. The freeze is confirmed; the cause is read from the code.
Fix: do such work on platform threads, in a pool that is shared fairly among users, or yield regularly in RowSizeAndCancellationGuard.checkCancelled. Put the binding of
PREPARE, Describe and CREATE VIEW under that guard too, so that it can be cancelled.
"""
import os
import re
import signal
import time

import psycopg2

from _security import PASSWORD, Background, is_running, users
from harness import cluster, expect, expect_equal, main

CASES = [
    ('queries of pg_catalog', 'SELECT count(*) FROM pg_type a, pg_type b, pg_type c, pg_type d '
                              "WHERE md5(repeat(a.typname || b.typname || c.typname || d.typname, 20000)) = 'x'"),
    ('PREPAREs', "PREPARE p AS SELECT 1 LIMIT CASE WHEN repeat('a', 3000000) ~ '(a?){400}(a*){400}b' THEN 1 END"),
]


def logs_in(url):
    try:
        psycopg2.connect(url, connect_timeout=10).close()
        return True
    except psycopg2.OperationalError:
        return False


def cores_of(pid):
    found = re.search(r'ActiveProcessorCount=(\d+)', open(f'/proc/{pid}/cmdline').read())
    return int(found.group(1)) if found else len(os.sched_getaffinity(pid))


def reproduce():
    with cluster(coordinators=len(CASES)) as c:
        users(c, 'ann', 'mal')
        urls, pids = c.status()['urls'], [node['pid'] for node in c.nodes('coordinator')]
        sessions = [[c.session(index, user='mal', password=PASSWORD) for _ in range(cores_of(pid) + 2)] for index, pid in enumerate(pids)]
        others = [c.session(index, user='ann', password=PASSWORD) for index in range(len(CASES))]
        for (what, sql), url, pid, own, other in zip(CASES, urls, pids, sessions, others):
            expect_equal('control: the coordinator answers', (logs_in(url), other.outcome('SELECT 1')), (True, [(1,)]))
            try:
                for session in own:
                    Background(session, sql)
                time.sleep(5)
                query = Background(other, 'SELECT 1')
                expect(f'beside {len(own)} {what}, admin can log in within 10 s', logs_in(url), 'no answer')
                expect_equal('and another user gets an answer', query.wait(3), [(1,)])
            finally:
                if is_running(pid):
                    os.kill(pid, signal.SIGKILL)


main(reproduce)
