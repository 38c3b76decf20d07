"""Wrong answer: finishing a night on a cluster that `stowage restore` has brought back applies its done appends a second time, and exits with 0.

Promise: P131, a night that is run again never applies an append twice. After `catalog restore` the same command is right.
Cause: BackedUpCluster.movedTo left out the jobs, with their keys and receipts, so the name started a new night.
"""
from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as source, cluster(workers=2) as restored:
        source.session().run('CREATE TABLE bills (kg INT)', 'CREATE TABLE rates AS SELECT 0 AS rate')
        path = script(source, 'night.sql', 'INSERT INTO bills VALUES (10); CREATE TABLE total AS SELECT sum(kg / rate) FROM bills, rates')
        assert source.stowage('run', '--night', 'monday', path, check=False).returncode == 1
        source.session().run('UPDATE rates SET rate = 1')
        keyed = "SET job_key = 'once'", 'INSERT INTO loads VALUES (1)'
        source.session().run('CREATE TABLE loads (n INT)', *keyed)
        source.stowage('backup', f'{source.scratch}/backup')
        restored.stowage('restore', f'{source.scratch}/backup')
        for what, c in (('control: the first cluster', source), ('the restored cluster', restored)):
            night = c.stowage('run', '--night', 'monday', path, check=False)
            got = column(c.session(), 'TABLE bills')
            expect(f'{what} finishes the night, and has its row once', got == [10] and night.returncode == 0, f'got {got}; {said(night)}')
            c.session().run(*keyed)
            expect(f'{what} knows a job key', column(c.session(), 'TABLE loads') == [1])


main(reproduce)
