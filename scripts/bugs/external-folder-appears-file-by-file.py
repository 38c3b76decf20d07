# Open: rank 3.
"""Broken promise: another program that lists a folder without waiting for `_SUCCESS` can see a part of a COPY's files.

Promise: P14 and W4: "Partial output is never visible."
Cause: the files get their names one by one, under the marker `_INCOMPLETE`. S3 allows nothing else, but a file system could rename a whole new folder.
Until it is fixed: wait for `_SUCCESS`, or COPY to a single file.
"""
import glob
import os
import threading

from _files import S3
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=3, worker_cores=2) as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        os.makedirs(lake)
        s.run(f"CREATE LOCATION lake 'file://{lake}'", 'CREATE TABLE t PARTITIONED BY HASH (i) PARTITIONS 24 AS SELECT i FROM generate_series(1, 100000) g(i)')
        parts = []
        for n in range(10):
            copy, seen = threading.Thread(target=s.run, args=[f"COPY t TO 'file://{lake}/{n}'"]), set()
            copy.start()
            while copy.is_alive():
                seen.add(len(glob.glob(f'{lake}/{n}/*.parquet')))
            whole = len(glob.glob(f'{lake}/{n}/*.parquet'))
            assert whole > 1
            parts += [f'{count} of {whole}' for count in seen - {0, whole}]
        expect('a listing has all files or none', not parts, parts[:5])
        store, seen = S3(), set()
        store.create_location(s)
        perform = store.perform

        def perform_and_list(*request):
            answer = perform(*request)
            seen.add(sum(key.endswith('.parquet') for key in store.objects))
            return answer
        store.perform = perform_and_list
        s.run("COPY t TO 's3://b/out'")
        expect('so has one in S3', len(seen) <= 2, seen)


main(reproduce)
