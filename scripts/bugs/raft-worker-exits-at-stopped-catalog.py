"""Broken promise: a worker that starts while the catalog has stopped for having lost its disks exits, and so does not join when the right disks are back.

Promise: P43 and P49 of docs/guarantees.md: "No node ends by itself", and a node that restarts "joins again by itself".
Shown: the only member starts on an empty folder without its marker, and is stopped by the nodes that remember the first catalog. A worker and a coordinator restart then.
Workers that were running wait, and join again. The promise check's seed 360 met it.
Cause: CoordinatorDiscovery.ask passed on every error but a failed connection, and WorkerNodeRunner.awaitCoordinators did not catch the catalog's 57P03.
"""
import glob
import os
import signal
import subprocess

from _files import wait_until
from harness import cluster, expect, main


def kill(node):
    """Returns what starts the same process again."""
    def words(name):
        with open(f'/proc/{node["pid"]}/{name}') as file:
            return file.read().split('\0')[:-1]
    command, environment = words('cmdline'), dict(each.split('=', 1) for each in words('environ'))
    os.kill(node['pid'], signal.SIGKILL)
    assert wait_until(lambda: not os.path.exists(f'/proc/{node["pid"]}/task/{node["pid"]}/fd/0') and len(glob.glob(f'/proc/{node["pid"]}/task/*')) <= 1)
    return lambda: subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL)


def answer(c, query='SELECT * FROM t'):
    try:
        return str(c.session().outcome(query))
    except Exception as refusal:
        return str(refusal)


def reproduce():
    with cluster() as c:
        session, member, worker, started = c.session(), c.nodes('catalog')[0], c.nodes('worker')[0], []
        coordinator = c.nodes('coordinator')[0]
        session.run('CREATE TABLE t AS SELECT 1 AS k')
        try:
            start_member, folder = kill(member), f'{c.dir}/{member["name"]}'
            os.rename(folder, folder + '.right')
            for marker in glob.glob(f'{c.dir}/*.founded-*'):
                os.remove(marker)
            started.append(start_member())
            assert wait_until(lambda: 'started afresh' in str(session.outcome('SELECT * FROM t')), 120)
            started.append(kill(worker)())
            expect('the worker waits for the catalog', not wait_until(lambda: started[-1].poll() is not None, 20), f'it ended with {started[-1].poll()}')
            started.append(kill(coordinator)())
            assert wait_until(lambda: 'started afresh' in answer(c) or started[-1].poll() is not None, 120)
            expect('the coordinator waits for the catalog', started[-1].poll() is None, f'it ended with {started[-1].poll()}')
            started[0].kill()
            started[0].wait()
            os.rename(folder, folder + '.wrong')
            os.rename(folder + '.right', folder)
            started.append(start_member())
            expect('both join once the right disk is back',
                   wait_until(lambda: answer(c) == '[(1,)]' and answer(c, f"SELECT state FROM system.nodes WHERE name = '{worker['name']}'") == "[('up',)]", 180), answer(c))
        finally:
            for process in started:
                process.kill()
                process.wait()


main(reproduce)
