"""Refusal: a COPY to a folder failed in a file system without hard links, such as many that are mounted by SMB or FUSE.

Promise: docs/external-files.md: a location may be any file system that all nodes have mounted at the same path.
Shown: strace makes each link of the coordinator, and each rename that may not replace, fail as it does in such a file system. Needs strace.
Cause: _INCOMPLETE was published only by a link.
"""
import os
import subprocess

from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), os.path.realpath(f'{c.scratch}/lake')
        s.run(f"CREATE LOCATION lake '{lake}'")
        tracer = subprocess.Popen(['strace', '-f', '-o', f'{c.scratch}/calls', '-e', 'signal=none', '-e', 'trace=/^link,renameat2', '-e', 'inject=/^link:error=EPERM',
                                   '-e', 'inject=renameat2:error=EINVAL', '-p', str(c.nodes('coordinator')[0]['pid'])], stderr=subprocess.PIPE, text=True)
        try:
            assert 'attached' in tracer.stderr.readline()
            answers = [s.outcome(f"COPY (SELECT {k} AS k) TO '{lake}/out' (OVERWRITE)") for k in (1, 2)]
        finally:
            tracer.terminate()
            tracer.communicate()
        assert 'INJECTED' in open(f'{c.scratch}/calls').read(), 'no link was refused'
        expect_equal('both COPYs succeed', answers, [None, None])
        expect_equal('the folder has the later one', s.outcome(f"SELECT k FROM read_parquet('{lake}/out')"), [(2,)])


main(reproduce)
