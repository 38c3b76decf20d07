# Open: rank 1.
"""Wrong answer: a Delta Lake or Hudi table is not refused when it is named by a glob or a partition's folder, and its deleted rows are returned.

Promise: docs/external-files.md, "Delta Lake and Hudi tables are refused", and docs/sql.md for import. The same page advises "naming a subfolder or a glob".
Shown: a table has _delta_log, a file that the log has removed, and the file that replaced it. The folder itself is refused. But
'sales/day=*', 'sales/day=1', 'flat/part-*.parquet' and `stowage import t sales/day=1` give the rows of both files.
Cause (confirmed): coordinator/.../external/ExternalFileLister.java, list, sees a log only if it is within the listed prefix. For a glob it
also looks for _INCOMPLETE, but not for the logs, and it never looks above the folder. ImportFileList.entriesOf does not look above it either.
Fix: look for the logs in the glob's folder, and in the folders above it as far as they are called name=value.
"""
import os

from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        s.run(f"CREATE LOCATION lake '{lake}'")
        for table, folder in [('sales', 'sales/day=1'), ('flat', 'flat')]:
            s.run(f"COPY (SELECT 7 AS id, 'deleted' AS state) TO '{lake}/{folder}/part-0.parquet'",
                  f"COPY (SELECT 7 AS id, 'current' AS state) TO '{lake}/{folder}/part-1.parquet'")
            os.mkdir(f'{lake}/{table}/_delta_log')
            with open(f'{lake}/{table}/_delta_log/{1:020}.json', 'w') as log:
                log.write('{"remove": {"path": "%s"}}\n' % os.path.relpath(f'{folder}/part-0.parquet', table))
        for url in ('sales', 'flat/*.parquet', 'sales/day=*', 'sales/day=1', 'flat/part-*.parquet'):
            got = s.outcome(f"SELECT id, state FROM read_parquet('{lake}/{url}')")
            control = 'control: ' if url in ('sales', 'flat/*.parquet') else ''
            expect(f'{control}{url} is refused', str(got).startswith('0A000') or got == [(7, 'current')], got)
        s.run('DROP LOCATION lake')
        imported = c.stowage('import', 't', f'{lake}/sales/day=1', check=False)
        expect("the client's import of a partition is refused", imported.returncode != 0, imported.stdout.splitlines()[-1:])


main(reproduce)
