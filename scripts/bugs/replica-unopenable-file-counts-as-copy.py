# Open: rank 2.
"""Broken promise: a replica that the disk refuses to open counts as a good copy for ever, and hides other damage on its worker from the scrubber.

Promise: docs/guarantees.md, "A damaged copy is replaced when a job, a repair or the background scrubber reads it", and a table whose
min_copies is 3 survives the loss of any two machines.
Shown: on worker-1 one replica has a flipped byte, and is replaced within a pass of the scrubber. That is the control. On worker-0 one
replica fails in open(), as with EIO or EUCLEAN from a bad inode or a dying disk; a link to itself stands in for that here. A second replica
on worker-0 has a flipped byte. Neither is ever replaced, and min_copies stays 3. By the code, a worker whose whole disk fails in
this way stays `up`, so nothing of it is rebuilt.
Cause (confirmed): storage/.../store/LocalDataFileStore.java, openIfPresent: any error but "no such file" becomes DiskErrors.of, and not a
DamagedFileException, although a failed read does become one. worker/.../core/Worker.java, isDamaged lets it escape, so the whole call of verify
fails, and ChecksumScrubber.step drops the batch of up to 1,000 files without a word. Jobs treat it as Declined, and report nothing.
Fix: count a failed open as damage, unless it is a lack of resources such as EMFILE. Let verify go on with the other files.
"""
import os

from _store import files, min_copies, wait_for
from harness import cluster, expect, main


def content(path):
    try:
        with open(path, 'rb') as file:
            return file.read()
    except OSError:
        return None


def flip(path):
    with open(path, 'r+b') as file:
        file.seek(100)
        byte = file.read(1)
        file.seek(100)
        file.write(bytes([byte[0] ^ 1]))


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k, k * k::bigint AS v FROM generate_series(1, 10000) AS g (k)')
        assert wait_for(lambda: min_copies(s, 't') == 3, 30)
        first, second, third = sorted(files(c, 'worker-0'))

        def path(worker, name):
            return f'{c.dir}/worker-{worker}/files/{name}'

        def is_restored(worker, name):
            return content(path(worker, name)) == content(path(2, name))
        os.remove(path(0, first))
        os.symlink(first, path(0, first))
        flip(path(0, second))
        flip(path(1, third))

        expect('the scrubber has a flipped byte repaired', wait_for(lambda: is_restored(1, third), 60), 'not within 60 s')
        wait_for(lambda: is_restored(0, first) and is_restored(0, second), 35)
        copies = min_copies(s, 't')
        expect('a replica that cannot be opened is replaced, or no longer counted', is_restored(0, first) or copies < 3,
               f'it is still broken, and min_copies is {copies}')
        expect('a flipped byte on the same worker is repaired', is_restored(0, second), f'it is still there, and min_copies is {copies}')


main(reproduce)
