# Open: rank 3.
"""Broken promise: wrong declarations of death fail an innocent job for good, with 58000, although no process died.

Promise: docs/guarantees.md, "After a fault": "A wrong declaration costs only time: the node registers again." journal/README.md
says that under heavy overload healthy workers are declared dead, hundreds of times in one run.
Shown: a harmless query has one task of some seconds. Four times, the worker that runs it is paused until it is declared dead, and
then goes on. The same four processes are up at the end. The query fails with 58000, "the nodes that ran this job kept dying", and a
key would keep that outcome. It takes about 100 s, of which 60 are the job's wait for its last try.
Cause: coordinator/.../engine/CrashReportingAttemptExecution.java, watch (confirmed by the coordinator's log). A call that is
cancelled because its worker's incarnation has changed counts as a death, and nothing takes it back when the same process registers
again. Once a job is a suspect, PoisonJobDetector.inherited makes every call of every stage continue the chain. So the last two
may be declarations of any workers that happen to run one of its tasks, which in a long and wide job is nearly any.
Fix: let a worker say, when it registers again, whether it is the same process, and count only restarts and workers that stay away.
"""
import os
import signal
import threading
import time

from _links import wait_for, wait_for_three_copies
from harness import cluster, expect, expect_equal, main

QUERY = "SELECT count(*) FROM t a, t b WHERE a.id <= {} AND md5((a.id * 10000 + b.id)::text) <> ''"
ROWS = 6000


def reproduce():
    with cluster(workers=4, worker_memory='300m', layout_budget=0) as c:
        s, watcher = c.session(), c.session()
        pids = {node['name']: node['pid'] for node in c.nodes('worker')}
        s.run(f'CREATE TABLE t AS SELECT i AS id FROM generate_series(1, {ROWS}) g(i)')
        wait_for_three_copies(s, 't')
        expect_equal('a part of the query without faults', s.outcome(QUERY.format(10)), [(10 * ROWS,)])

        def busy():
            return [name for name, in watcher.rows('SELECT name FROM system.worker_load WHERE busy_cores > 0')]

        def is_up(name):
            return watcher.rows('SELECT state FROM system.nodes WHERE name = %s', (name,)) == [('up',)]

        wait_for('idle workers', lambda: not busy())
        outcome, pauses = [], 0
        job = threading.Thread(target=lambda: outcome.append(s.outcome(QUERY.format(ROWS))), daemon=True)
        job.start()
        while job.is_alive() and pauses < 4:
            for name in busy()[:1]:
                os.kill(pids[name], signal.SIGSTOP)
                wait_for('the declaration', lambda: not is_up(name))
                time.sleep(1)
                os.kill(pids[name], signal.SIGCONT)
                wait_for('the worker to register again', lambda: is_up(name))
                wait_for('its abandoned task to stop', lambda: name not in busy() or not job.is_alive(), 300)
                pauses += 1
            time.sleep(0.1)
        job.join(300)
        assert pauses == 4, 'the query ended before the fourth pause'
        expect('no worker has died', {node['name']: node['pid'] for node in c.nodes('worker')} == pids)
        expect_equal('the query after four wrong declarations', outcome, [[(ROWS * ROWS,)]])


main(reproduce)
