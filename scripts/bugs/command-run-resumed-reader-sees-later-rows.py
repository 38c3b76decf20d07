# Open: rank 2.
"""Wrong answer: when a failed job is corrected and `stowage run --night` is resumed, it reads rows that a later INSERT of the night has added.

Promise: docs/commands.md: "A night ends as if its jobs had run in the order given", and "statements may be added and failed ones corrected".
Shown: a job that archives a table fails on a misspelled column. The INSERT after it runs. Corrected, the job archives that row too.
Cause: cli/.../night/JobGraphRunner.java holds an INSERT back behind a reader whose outcome is unknown, but not behind one that has failed.
See journal/bugs/command-run-resumed-reader-sees-later-rows.md.
"""
from _session import column, said, script
from harness import cluster, expect_equal, main

NIGHT = 'INSERT INTO archive SELECT {} FROM t; INSERT INTO t VALUES (2);'


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t AS SELECT 1 AS k', 'CREATE TABLE archive (k int)')

        def night(selected):
            return c.stowage('run', '--night', 'monday', script(c, 'night.sql', NIGHT.format(selected)), check=False)

        first = night('misspelled')
        assert first.returncode != 0 and 'misspelled' in said(first), said(first)
        resumed = night('k')
        assert resumed.returncode == 0 and column(s, 'TABLE t') == [1, 2], said(resumed)
        expect_equal('the archive has only the row from before the INSERT', column(s, 'TABLE archive'), [1])


main(reproduce)
