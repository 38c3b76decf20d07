# Open: rank 2.
"""Broken promise: a COPY with OVERWRITE that cannot write its marker publishes nothing, and yet makes the earlier, confirmed output unreadable.

Promise: P21, P45 and P79 of PROMISES.md. docs/guarantees.md, "A full disk moves the work or fails the job", and docs/external-files.md,
"Nothing is visible until all tasks have succeeded".
Shown: a folder holds a confirmed COPY. The coordinator's writes then fail, as on a full file system, while a second COPY tries to replace
it. That ends with 40003 for good. An empty _INCOMPLETE stays behind, so read_parquet refuses the untouched files with 55000, also
when there is room again.
Cause (confirmed): storage/.../objectstore/FileSystemObjectStore.java, putIfAbsent, creates the marker and then fails to write its text,
and does not remove it. coordinator/.../external/CopyToSink.java, publishFolder, calls claimFolder outside the block that rolls back.
Fix: make the marker appear whole or not at all (write it under a hidden name, and link it), and report a definite error when the claim fails.
"""
import os
import subprocess

from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        os.mkdir(lake := f'{c.scratch}/lake')
        s, read = c.session(), f"SELECT version FROM read_parquet('file://{lake}/report')"
        s.run(f"CREATE LOCATION lake 'file://{lake}'", f"COPY (SELECT 'old' AS version) TO 'file://{lake}/report'")
        expect_equal('control: the first COPY can be read', s.outcome(read), [('old',)])

        limit = ['prlimit', f'--pid={c.nodes("coordinator")[0]["pid"]}']
        subprocess.run(limit + ['--fsize=0:'], check=True)
        error = s.outcome(f"COPY (SELECT 'new' AS version) TO 'file://{lake}/report' (OVERWRITE)")
        subprocess.run(limit + ['--fsize=unlimited:'], check=True)

        answer = s.outcome(read)
        allowed = [[('new',)]] if not error else [[('old',)], [('new',)]] if error.startswith('40003') else [[('old',)]]
        expect('one whole version can be read afterwards', answer in allowed, f'{answer}; the COPY got {error}')


main(reproduce)
