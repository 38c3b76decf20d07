# Open: rank 3.
"""Crash: at a worker's first start after an upgrade, a data file that somebody has copied into its folder from a busier
cluster, under its own name, stops the catalog until that is backed up and restored.

Promise: docs/catalog.md: only a catalog that has gone back in time stops.
Cause: the files of earlier releases do not name their cluster, so this one looks like a write that the catalog has forgotten.
"""
import glob
import os
import shutil

from _raft import count_after_upgrade_with
from harness import Cluster, cluster, expect_equal, main


def add_other_clusters_file(c: Cluster) -> None:
    with cluster(workers=2) as other:
        other.session().run('CREATE TABLE t (i int)', *['INSERT INTO t VALUES (1)'] * 20)
        other.stowage('down')  # Or a compaction could delete the files meanwhile.
        newest = max(glob.glob(f'{other.dir}/worker-0/files/*.parquet'), key=os.path.getmtime)
        shutil.copy(newest, f'{c.dir}/worker-0/files')


main(lambda: expect_equal('the catalog answers', count_after_upgrade_with(add_other_clusters_file), [(100,)]))
