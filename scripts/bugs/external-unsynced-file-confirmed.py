"""Lost data: a COPY to a single file is confirmed although its folder could not be synced, so a power cut can take the file away.

Promise: docs/external-files.md: "Files and folders are synced before the job is confirmed", and a definite error means that nothing appeared.
Shown: strace fails each of the coordinator's syncs of the folder.
Cause: settling took any failure of publishing, once the pending file was gone, for the sign that somebody had published it.
"""
import os
import subprocess

from _files import is_traced, wait_until
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{os.path.realpath(c.scratch)}/lake'
        os.makedirs(lake)
        s.run(f"CREATE LOCATION lake '{lake}'")
        pid, copy = c.nodes('coordinator')[0]['pid'], f"COPY (SELECT 1 AS k) TO '{lake}/one.csv'"
        tracer = subprocess.Popen(['strace', '-f', '-qq', '-o', '/dev/null', '-P', lake, '-e', 'trace=fsync', '-e', 'inject=fsync:error=EIO', '-p', str(pid)])
        try:
            assert wait_until(lambda: is_traced(pid), 20), 'strace cannot attach'
            answer = s.outcome(copy)
        finally:
            tracer.terminate()
            tracer.wait()
        expect('the job fails for certain', str(answer).startswith('58030'), answer)
        expect_equal('nothing has appeared', os.listdir(lake), [])
        expect_equal('control: it works once the folder can be synced', s.outcome(copy), None)


main(reproduce)
