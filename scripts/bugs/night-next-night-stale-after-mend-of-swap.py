# Open: rank 2.
"""Broken promise: after Monday's reload by a swap of names is mended, the Tuesday that the mend says to run again is stale, for a version that "has expired" or a write by "somebody".

Nothing has expired, and nobody else has written. 8d2475ac8 runs both with the exit code 0 and the right rows.

Promise: P479, a job is stale for only four reasons; docs/nights.md, "run the nights that the mend names again too"; issue 90, advice is not refused.
Cause: the mend replays Tuesday's swap, and InterimVersions keeps versions by the table's id, so there is none of the table that Monday left under
that name. Since earlier nights no longer run again, nothing makes it anew. (Read from the code.)
"""
from _session import column, said, script
from harness import cluster, expect, main

RELOAD = 'TRUNCATE {t};\nINSERT INTO {t} SELECT ${{DAY}} * {factor};'
SWAP = """CREATE TABLE {t}_new (LIKE {t});
INSERT INTO {t}_new SELECT ${{DAY}} * {factor};
BEGIN; ALTER TABLE {t} RENAME TO {t}_old; ALTER TABLE {t}_new RENAME TO {t}; COMMIT;
DROP TABLE {t}_old;"""


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        for what, t, text in (('control: with TRUNCATE', 'a', RELOAD), ('with a swap', 'b', SWAP)):
            s.run(f'CREATE TABLE {t} AS SELECT 0 AS k')
            for factor in (1, 10):
                file = script(c, f'{t}.sql', text.format(t=t, factor=factor))
                runs = [c.stowage('run', '--night', f'{t}{day}', '--param', f'DAY={day}', file, check=factor == 1) for day in (1, 2)]
            rows = column(s, f'TABLE {t}')
            expect(f'{what}, two nights are mended in turn', rows == [20] and not any(run.returncode for run in runs),
                   f'{rows} after {said(runs[-1])}')


main(reproduce)
