# Open: rank 3.
"""Lost data: in a file system, a mended night's COPY over its own single file replaces another's that takes that file's place in the instant before the rename.

Promise: P131, a rerun undoes nobody else's write.
Shown: strace holds up the coordinator's rename. Needs strace.
Cause: a file system has no call that compares a file and replaces it in one step.
"""
import pathlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _session import said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c, ThreadPoolExecutor() as pool:
        s, scratch = c.session(), pathlib.Path(c.scratch).resolve()
        target, calls = scratch / 'lake/out.csv', scratch / 'calls'
        s.run(f"CREATE LOCATION lake '{target.parent}'", 'CREATE TABLE t AS SELECT 1 AS k')
        command = ('run', '--night', 'monday', script(c, 'night.sql', f"COPY t TO '{target}'"))
        c.stowage(*command)
        s.run('UPDATE t SET k = 2')
        coordinators = [f"--attach={node['pid']}" for node in c.nodes('coordinator')]
        tracer = subprocess.Popen(['strace', '-f', '-o', calls, '-e', 'signal=none', '-e', 'trace=/^rename', '-e', 'inject=/^rename:delay_enter=5s',
                                   *coordinators], stderr=subprocess.PIPE, text=True)
        try:
            assert all('attached' in tracer.stderr.readline() for _ in coordinators)
            mending = pool.submit(c.stowage, *command, check=False)
            while '/out.csv"' not in calls.read_text():
                assert not mending.done(), 'no rename was held up'
                time.sleep(0.05)
            target.write_text("another's")
            night = mending.result()
        finally:
            tracer.terminate()
            tracer.communicate()
        expect("the other's file stays", target.read_text() == "another's", said(night))


main(reproduce)
