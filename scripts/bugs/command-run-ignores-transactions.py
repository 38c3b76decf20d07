# Open: rank 1.
"""Lost data: `stowage run` ignores BEGIN and COMMIT, so a transaction whose first statement fails still deletes its rows.

Promise: docs/guarantees.md, "A transaction is published whole or not at all". docs/schemas-and-transactions.md mentions that
`stowage run` publishes each statement by itself, but the command accepts such a file without a word.
Shown:
1. `BEGIN; INSERT INTO archive SELECT ... FROM inbox; DELETE FROM inbox; COMMIT`. The INSERT fails, and the DELETE is run after that
   failure and is published. The rows are in neither table. psql and `stowage sql` keep them.
2. `BEGIN; DELETE FROM totals; INSERT INTO totals ...; COMMIT` with a failing INSERT leaves the table empty.
3. The first case without BEGIN and COMMIT. `stowage sql -f` stops at the error, but `stowage run` goes on to TRUNCATE the input of
   the job that failed, so that the job can never be run again.
Cause (confirmed): cli/.../night/ScriptJob.java, allIn, drops BEGIN and COMMIT. JobGraphRunner.run waits for the jobs in `follows`, which
read what a job destroys, but runs the job however they ended.
Fix: submit what stands between BEGIN and COMMIT as one keyed transaction, or refuse the file as is done for ROLLBACK. Skip a job that
deletes or replaces rows which an earlier job has failed to read.
"""
from _session import column, said, script
from harness import cluster, expect, main

ARCHIVE = 'INSERT INTO archive SELECT 10 / k FROM inbox;'


def reproduce():
    with cluster() as c:
        s = c.session()
        for what, command, text in [
                ('control: stowage sql', ['sql', '-f'], f'BEGIN; {ARCHIVE} DELETE FROM inbox; COMMIT;'),
                ('a transaction whose first statement fails', ['run'], f'BEGIN; {ARCHIVE} DELETE FROM inbox; COMMIT;'),
                ('a transaction whose last statement fails', ['run'], 'BEGIN; DELETE FROM inbox; INSERT INTO inbox VALUES (1 / 0); COMMIT;'),
                ('a TRUNCATE of the input of a job that failed', ['run'], f'{ARCHIVE} TRUNCATE inbox;')]:
            s.run('CREATE OR REPLACE TABLE archive (k int)', 'CREATE OR REPLACE TABLE inbox AS SELECT * FROM (VALUES (0), (1)) v (k)')
            result = c.stowage(*command, script(c, 'night.sql', text), check=False)
            rows = column(s, 'SELECT k FROM inbox')
            expect(f'{what} keeps the rows', rows == [0, 1] and result.returncode != 0, f'the table has {rows} after {said(result)}')


main(reproduce)
