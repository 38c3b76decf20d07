# Open: rank 2.
"""Broken promise: a query fails if one worker is paused for some seconds, or dies, while the client is reading the rows.

Promise: docs/guarantees.md, "After a fault": "A wrong declaration costs only time", and "A lost worker's tasks run again on other
holders of their data". DESIGN.md: "Killing, pausing, cutting off or restarting a node may cost time".
Shown: a table has three copies on four workers. A client has read the first ten rows of SELECT * through a cursor. A worker, none
of whose rows have been sent yet, is paused until it is declared dead, and then goes on. The rest of the result is the error 58030,
"worker ... has been declared dead", although the worker comes back with the rows and two others could compute them again. A kill
gives the same error. Any SELECT, COPY TO STDOUT or export is exposed for as long as its rows are being sent.
Cause: coordinator/.../lifecycle/QueryResultStreamer.java, next and parts, with protocol/.../dispatch/ResultPageReader.java, await
(the error is confirmed, the place is read from the code). AdaptivePlanRunner.finish recomputes lost outputs once, and then hands
over a fixed list of them. After that any failed read ends the job, and neither the dispatcher nor JobRetryLoop is involved.
Fix: keep the attempt's dispatcher while the rows are delivered, and recompute an output that is lost. One of which nothing has
been sent can simply be read from its new holder. One that was partly sent needs a check that its first rows are the same and in
the same order, since OutputChecksum ignores order.
"""
import os
import signal
import threading

from _links import wait_for, wait_for_three_copies
from harness import cluster, expect_equal, main

ROWS = 400000


def read_all(session, fault):
    """The number of rows and of distinct ids, or the error. `fault` strikes after the first ten rows."""
    session.run('BEGIN', 'DECLARE rest CURSOR FOR SELECT id, code FROM t')
    first = session.rows('FETCH 10 FROM rest')
    fault()
    rest = session.outcome('FETCH ALL FROM rest')
    session.run('ROLLBACK')
    return rest if isinstance(rest, str) else (len(first + rest), len({row[0] for row in first + rest}))


def reproduce():
    with cluster(workers=4, worker_memory='300m', layout_budget=0) as c:
        s, watcher = c.session(), c.session()
        s.run(f'CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, md5(i::text) AS code FROM generate_series(1, {ROWS}) g(i)')
        wait_for_three_copies(s, 't')
        pid = {node['name']: node['pid'] for node in c.nodes('worker')}['worker-2']
        expect_equal('the result without a fault', read_all(s, lambda: None), (ROWS, ROWS))

        resume = threading.Timer(10, os.kill, (pid, signal.SIGCONT))

        def pause():
            os.kill(pid, signal.SIGSTOP)
            resume.start()
        expect_equal('the result when a worker is paused for ten seconds', read_all(s, pause), (ROWS, ROWS))
        resume.join()
        wait_for('the worker', lambda: watcher.rows("SELECT state FROM system.nodes WHERE name = 'worker-2'") == [('up',)])
        wait_for_three_copies(s, 't')
        expect_equal('the result when a worker is killed', read_all(s, lambda: os.kill(pid, signal.SIGKILL)), (ROWS, ROWS))


main(reproduce)
