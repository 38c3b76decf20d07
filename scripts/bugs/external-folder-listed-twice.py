"""Broken promise: two calls of read_csv or read_parquet with one URL and different options read different files.

Promise: a job reads one snapshot of all its inputs together (P3).
Shown: a producer adds a file to the folder after each listing.
Cause: opened tables are kept by the text of the call, so each spelling lists the folder anew.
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
        for other in ("'s3://b/in', types => 'k TEXT'", "'s3://b/in/'"):
            expect_equal(f'read_csv({other}) has the same rows',
                         s.rows(f"SELECT (SELECT count(*) FROM read_csv('s3://b/in')) - (SELECT count(*) FROM read_csv({other}))"), [(0,)])
        assert len(store.objects) > 2


main(reproduce)
