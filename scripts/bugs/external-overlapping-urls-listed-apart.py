"""Broken promise: if one job names the same files by two different URLs, such as a folder and a glob in it, a file that arrives while the job is planned may be read through only one of them.

Promise: a job reads one snapshot of all its inputs together (P3).
Shown: a producer adds a file to the folder after each listing.
Cause: a listing is pinned by its URL, and a store has no snapshot that two listings could share.
"""
from _files import S3
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s)
        store.objects['in/0.csv'] = b'k\n1\n'

        def produce(operation, key):
            if operation == 'LIST' and key == 'in/':
                with store.lock:
                    store.objects[f'in/{len(store.objects)}.csv'] = b'k\n1\n'
        store.after = produce
        expect_equal('a folder and a glob of all its files have the same rows',
                     s.rows("SELECT (SELECT count(*) FROM read_csv('s3://b/in')) - (SELECT count(*) FROM read_csv('s3://b/in/*.csv'))"), [(0,)])
        assert len(store.objects) > 1


main(reproduce)
