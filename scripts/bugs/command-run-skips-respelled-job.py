# Open: rank 2.
"""Lost write: a night that is run again calls a job done without running it, if both its spelling and its search path or time zone have changed.

Promise: docs/commands.md: the exit code "is 0 only if every job is done".
Shown: an INSERT went to the wrong schema. The file gets a SET search_path and is reformatted, and the night reports success, but the right table stays empty.
Cause: cli/.../night/RetryingJobSubmitter.java, wasDoneInAnotherSpelling, trusts the error "a different statement", which hides that the settings differ too.
Fix: send the first job's text again under the key, so that the cluster compares the settings.
Until it is fixed: run a file whose settings have changed under another night's name, without the jobs that are done.
"""
from _session import said, script
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE SCHEMA yard', 'CREATE TABLE t (k int)', 'CREATE TABLE yard.t (k int)')
        c.stowage('run', '--night', 'monday', script(c, 'night.sql', 'INSERT INTO t VALUES (1)'))
        for what, insert in ('control: spelled as before', 'INSERT INTO t VALUES (1)'), ('reformatted', 'insert into t values (1)'):
            again = c.stowage('run', '--night', 'monday', script(c, 'night.sql', f'SET search_path = yard; {insert}'), check=False)
            expect(f'{what}: the job is run or refused', again.returncode or s.rows('TABLE yard.t'), said(again))


main(reproduce)
