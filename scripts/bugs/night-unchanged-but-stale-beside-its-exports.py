"""Broken promise: a night that nobody has touched is stale, because "its files have changed", if it exports into its input over 200 files or a compressed copy of one, or fails before it has replaced over 30.

Promise: P83 and P130; docs/nights.md ("the very files that a later COPY of the night has written" are no correction). All were done before inputs near an export were watched.
Cause: beyond ExternalInputs.MOST_MARKS the exports count as input; beyond InputFingerprint.MOST_WRITTEN a file that is yet to be replaced counts as changed;
and NightListing fails in ExternalFileLister.requireNoCopyOfAnother on the night's own export, which leaves an empty fingerprint.
"""
import os

from _session import said, script
from harness import cluster, expect, main

# The number of input files, the targets of the COPYs, and whether the first run fails before those.
CASES = {
    'control': (20, [f'{each}.csv' for each in range(20)], True),
    'replaced': (31, [f'{each}.csv' for each in range(31)], True),
    'compressed': (1, ['0.csv.gz'], False),
    'many': (1, [f'out/{each}.csv' for each in range(201)], False),
}


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run(f"CREATE LOCATION inbox '{c.scratch}/inbox'")
        for name, (files, targets, fails) in CASES.items():
            folder = f'{c.scratch}/inbox/{name}'
            os.makedirs(folder)
            for each in range(files):
                script(c, f'inbox/{name}/{each}.csv', f'id,kg\n{each},1\n')
            s.run(f'CREATE TABLE {name} (id int, kg int)', f'CREATE TABLE {name}_rate AS SELECT {int(not fails)} AS rate')
            text = (f"INSERT INTO {name} SELECT * FROM read_csv('{folder}'); CREATE TABLE {name}_out AS SELECT id, kg / rate AS kg FROM {name}, {name}_rate;"
                    + ''.join(f"COPY {name}_out TO '{folder}/{target}' (HEADER);\n" for target in targets))
            run = ('run', '--night', name, script(c, f'{name}.sql', text))
            c.stowage(*run, check=not fails)
            if fails:
                s.run(f'UPDATE {name}_rate SET rate = 1')
            night = c.stowage(*run, check=False)
            expect(f'{name}: the night is done', night.returncode == 0, said(night)[:400])


main(reproduce)
