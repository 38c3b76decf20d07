# Open: rank 3.
"""Broken promise: `stowage run --night` cannot resume a night after a finished transaction in it has been reformatted, and fails with 22023.

Promise: docs/commands.md: "A job is known by its file's real path, its words, and how many equal jobs precede it in that file."
The exception that it goes on to make for transactions only describes this bug.
Shown: a night is run again with other spacing in its transaction, and one more INSERT. The transaction fails, and the INSERT is skipped. Nothing is repeated.
Cause: the key is made of the words, but the cluster compares the exact text under it, and cannot tell this from a transaction under another search path.
Until it is fixed: restore the text. See journal/bugs/command-run-reformatted-transaction.md.
"""
from _session import column, said, script
from harness import cluster, expect, expect_equal, main

TRANSACTION = 'BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); COMMIT;'


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)')

        def night(text):
            return c.stowage('run', '--night', 'monday', script(c, 'night.sql', text), check=False)

        for unchanged in night(TRANSACTION), night(TRANSACTION):
            assert unchanged.returncode == 0, said(unchanged)
        resumed = night(TRANSACTION.replace(' VALUES', '\n  VALUES') + 'INSERT INTO t VALUES (3);')
        expect('the night is resumed', resumed.returncode == 0, said(resumed))
        expect_equal('each row is there once', column(s, 'TABLE t'), [1, 2, 3])


main(reproduce)
