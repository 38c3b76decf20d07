# Open: rank 1.
"""Wrong answer: `stowage sql` exits with 0 and says nothing when it cannot write its rows, so a cut-off export passes for a whole one.

Promise: docs/commands.md gives `./stowage sql --csv -c 'SELECT ...' > rows.csv` as the way to get rows, and says that it stops at the first error.
Shown: standard output is a full disk. `--csv`, `--json` and `COPY ... TO STDOUT` all exit with 0 and print no error, and a DROP TABLE that
follows the export in the same command is run. psql reports the error, and exits with 1.
Cause (confirmed): cli/.../StowageMain.java wraps System.out in a PrintWriter. Both swallow IOException, and neither SqlScriptRunner nor
OutputFormat calls checkError.
Fix: write rows to a stream that throws, or check for an error after every page and before the next statement.
"""
import subprocess

from _session import column
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()

        def export(target, *arguments):
            s.run('CREATE OR REPLACE TABLE t AS SELECT i AS k FROM generate_series(1, 1000) g (i)')
            with open(target, 'w') as out:
                return subprocess.run(['./stowage', 'sql', '--dir', c.dir, *arguments], stdout=out, stderr=subprocess.PIPE, timeout=120).returncode

        expect_equal('control: the exit code with room for the rows', export(f'{c.scratch}/rows.csv', '--csv', '-c', 'SELECT * FROM t'), 0)
        for arguments in (['--json', '-c', 'SELECT * FROM t'], ['-c', 'COPY t TO STDOUT'], ['--csv', '-c', 'SELECT * FROM t; DROP TABLE t']):
            expect(f'{" ".join(arguments)} fails on a full disk', export('/dev/full', *arguments) != 0, 'the exit code is 0')
        expect_equal('the table is still there', column(s, 'SELECT count(*) FROM t'), [1000])


main(reproduce)
