"""Crash: at a worker's first start after an upgrade, any file in its folder that is named like a data file stops the catalog.

Promise: docs/catalog.md: only a catalog that has gone back in time stops.
Cause: without the file `witnessed`, which earlier releases did not write, WitnessedNumbers took every name as evidence.
"""
import glob
import shutil

from _raft import count_after_upgrade_with
from harness import Cluster, expect_equal, main


def add_strays(c: Cluster) -> None:
    folder = f'{c.dir}/worker-0/files'
    shutil.copy(glob.glob(f'{folder}/*.parquet')[0], f'{folder}/900000-0-0.parquet')
    with open(f'{folder}/20240131-12-30.parquet', 'w') as file:
        file.write('PAR1 of another program PAR1')


main(lambda: expect_equal('the catalog answers', count_after_upgrade_with(add_strays), [(100,)]))
