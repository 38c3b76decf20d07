"""Wrong answer: if a night's COPY into its own input ends with "its output may exist" and its URL is then corrected, the load runs again on that export and doubles its rows, with the exit code 0.

Promise: P83 and P131; docs/nights.md (a new file of "a later COPY that has since been corrected or removed" is no correction).
Cause: ExternalChanges.orphanedExports knows withdrawn COPYs by their receipts, and one whose outcome is unknown has none.
"""
from _files import S3
from _session import column, said, script
from harness import cluster, expect, main

NIGHT = "CREATE TABLE {0} AS SELECT kg FROM read_csv('s3://b/{0}/in/*.csv'); COPY {0} TO 's3://b/{0}/{1}' (HEADER);"


def reproduce() -> None:
    with cluster(workers=2) as c:
        s, store = c.session(), S3()
        store.create_location(s)
        for name, state, reruns in (('control', 'done', False), ('doubtful', 'failed', False), ('control2', 'done', True), ('doubtful2', 'failed', True)):
            export, answers = f'{name}/in/all.csv', iter(['drop'] if state == 'failed' else [])
            store.objects[f'{name}/in/a.csv'] = b'kg\n5\n'
            # The export may not be read for now, and the answer to its last step may be lost.
            store.before = lambda operation, key, export=export: 403 if key == export and operation in ('HEAD', 'GET') else None
            store.after = lambda operation, key, export=export, answers=answers: next(answers, None) if key == export and operation == 'COMPLETE' else None
            path = script(c, f'{name}.sql', NIGHT.format(name, 'in/all.csv'))
            c.stowage('run', '--night', name, path, check=False)
            ended = s.rows('SELECT state FROM system.jobs WHERE sql_text LIKE %s', (f'COPY {name} %',))
            if ended != [(state,)] or export not in store.objects:
                raise RuntimeError(f'the COPY has not ended as planned: {ended}')

            store.before = lambda operation, key: None
            if reruns:
                night = c.stowage('run', '--night', name, path, '--rerun', name, check=False)
                got = column(s, f'SELECT kg FROM {name}')
                expect(f'{name}: a rerun of the load does not read the export', got == [5], f'got {got}; {said(night)}')

            night = c.stowage('run', '--night', name, script(c, f'{name}.sql', NIGHT.format(name, 'all.csv')), check=False)
            got = column(s, f'SELECT kg FROM {name}')
            expect(f'{name}: the table has its row once', got == [5], f'got {got}; {said(night)}')


main(reproduce)
