# Open: rank 1.
"""Wrong answer: `stowage run --night NAME` runs finished jobs again, and doubles their rows, if a file's path is spelled differently.

Promise: docs/commands.md, "With --night NAME, running the files again within a day repeats no job that has ended."
Shown: a night is run as `night.sql`, and again under the same name as `./night.sql`, as when a scheduler gives full paths and the
operator who resumes the night does not. Its INSERT is run twice. So it is when the operator resumes after adding a missing statement
above it in the file.
Cause (confirmed): cli/.../night/JobGraphRunner.java, keyOf, hashes ScriptJob.origin, which is the path as it was typed and the
statement's position in the file.
Fix: name a job by what stays the same: the file's real path or its own name, the statement's text, and how many equal statements precede it.
"""
import os

from _session import column, script
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)')
        path = script(c, 'night.sql', 'INSERT INTO t VALUES (1);')

        def rows_after(name, file):
            c.stowage('run', '--night', name, file, check=False)
            return column(s, 'SELECT k FROM t')

        rows_after('monday', path)
        expect_equal('control: the same path', rows_after('monday', path), [1])
        expect_equal('another spelling of the path', rows_after('monday', os.path.relpath(path)), [1])

        s.run('TRUNCATE t')
        script(c, 'night.sql', 'INSERT INTO missing VALUES (1); INSERT INTO t VALUES (1);')
        rows_after('tuesday', path)
        script(c, 'night.sql', 'CREATE TABLE missing (k int); INSERT INTO missing VALUES (1); INSERT INTO t VALUES (1);')
        expect_equal('a statement that was added above', rows_after('tuesday', path), [1])


main(reproduce)
