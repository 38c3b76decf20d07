# Open: rank 2.
"""Broken promise: one file that a worker cannot delete stops the repair of other damaged copies on that worker, and the freeing of its disk.

Promise: docs/guarantees.md: "A damaged copy is replaced when a job, a repair or the background scrubber reads it", and a table has three copies
"usually moments later".
Shown: every unlink of one file fails on one worker, as with a damaged inode; a folder in the file's place stands in for that. Its table is dropped. Then a copy of another
table's file is damaged on the same worker, and a query finds that out. That copy is never replaced, so the table stays at two copies. Without the
undeletable file it is replaced in seconds. Other files of dropped tables stay on that disk too.
Cause (confirmed by the worker's log): worker/.../membership/FileGarbageCollector.java, step. The first delete that throws ends the step, so later files of
the verdict are not deleted, and no revoked replica is confirmed. The catalog lets no repair write a revoked replica until then. Each step meets the same file again.
Fix: catch the error for each file, go on with the others, and confirm those that are gone.
"""
import os

from _links import wait_for_three_copies
from _store import files, min_copies, wait_for
from harness import cluster, expect, main

WORKER = 'worker-0'


def create(c, s, table):
    """The paths of the table's files on the worker."""
    before = files(c, WORKER)
    s.run(f'CREATE TABLE {table} PARTITIONED BY HASH (k) PARTITIONS 12 AS SELECT k FROM generate_series(1, 30000) AS g (k)')
    wait_for_three_copies(s, table)
    return [f'{c.dir}/{WORKER}/files/{name}' for name in sorted(files(c, WORKER) - before)]


def expect_repair(what, s, table, paths):
    for path in paths:
        os.truncate(path, 100)
    assert s.rows(f'SELECT count(*) FROM {table} WHERE k % 2 = 0') == [(15000,)]
    replaced = wait_for(lambda: any(os.path.exists(path) and os.path.getsize(path) > 100 for path in paths), 30)
    expect(what, replaced, f'after 30 s none has been, and min_copies is {min_copies(s, table)}')


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        first, second, stuck, later = [create(c, s, table) for table in ('first', 'second', 'stuck', 'later')]
        expect_repair('control: a damaged copy is replaced', s, 'first', first)
        os.remove(stuck[0])
        os.makedirs(f'{stuck[0]}/occupied')
        s.run('DROP TABLE stuck', 'DROP TABLE later')
        expect_repair('a damaged copy is replaced while another file cannot be deleted', s, 'second', second)
        left = lambda: [path for path in stuck[1:] + later if os.path.exists(path)]
        expect('the other files of dropped tables are deleted', wait_for(lambda: not left(), 15), f'{len(left())} of {len(stuck + later) - 1} are left')


main(reproduce)
