# Open: rank 2.
"""Wrong answer: a night says `done` with old results after its source was corrected, if one transaction edits that source and then reads it.

Promise: P130, a night that is run again repeats the jobs whose inputs have changed, or reports them as `stale`.
Cause: a change to a job's own target is not taken for a changed input.
"""
from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for name, edit, what in (('a', '', 'control: a transaction that only reads'), ('b', 'DELETE FROM b WHERE n < 0;', 'one that edits first')):
            s.run(f'CREATE TABLE {name} AS SELECT * FROM (VALUES (10), (-1)) v (n)')
            file = script(c, f'{name}.sql', f'BEGIN; {edit} CREATE OR REPLACE TABLE {name}_top AS SELECT max(n) FROM {name}; COMMIT;')
            c.stowage('run', '--night', name, file)
            s.run(f'UPDATE {name} SET n = 20 WHERE n = 10')
            night = c.stowage('run', '--night', name, file, check=False)
            expect(f'{what} is mended or stale', night.returncode != 0 or column(s, f'TABLE {name}_top') == [20], said(night))


main(reproduce)
