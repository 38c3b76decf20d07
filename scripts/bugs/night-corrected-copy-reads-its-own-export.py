# Open: rank 3.
"""Wrong answer: a COPY that merges a folder's files into that folder reads its own earlier export once its URL is corrected, and writes each row twice with the exit code 0.

Promise: P83; docs/nights.md (a job is stale if it would "read what the night has exported by a COPY that was corrected or removed").
Cause: RerunTrial.requireRepeatable asks for ExternalChanges.orphanedExportReadBy only if the job is done or replaces an orphan,
and ExternalChanges.cameAfter knows a job's earlier spelling by what both write. A COPY with another URL counts as a new job.
"""
import os

from _session import column, said, script
from harness import cluster, expect, main

NIGHTS = {
    'control': "CREATE TABLE t AS SELECT kg FROM read_csv('{0}/in/*.csv'); COPY t TO '{0}/{1}' (HEADER);",
    'direct': "COPY (SELECT kg FROM read_csv('{0}/in/*.csv')) TO '{0}/{1}' (HEADER);",
}


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run(f"CREATE LOCATION inbox '{c.scratch}/inbox'")
        for name, text in NIGHTS.items():
            folder = f'{c.scratch}/inbox/{name}'
            os.makedirs(f'{folder}/in')
            script(c, f'{folder}/in/a.csv', 'kg\n5\n')
            c.stowage('run', '--night', name, script(c, f'{name}.sql', text.format(folder, 'in/all.csv')))
            night = c.stowage('run', '--night', name, script(c, f'{name}.sql', text.format(folder, 'all.csv')), check=False)
            got = column(s, f"SELECT kg FROM read_csv('{folder}/all.csv')") if os.path.exists(f'{folder}/all.csv') else None
            expect(f'{name}: the corrected night is stale, or exports each row once',
                   (night.returncode, got) in ((1, None), (0, [5])), f'got {got}; {said(night)}')


main(reproduce)
