# Open: rank 2.
"""Wrong answer: a glob such as report/part-*.parquet reads a part of a COPY's output, if the COPY finishes while the query is planned.

Promise: docs/guarantees.md, promise 2: "Nobody sees part of an output." docs/external-files.md: "Stowage refuses to read a folder with _INCOMPLETE."
Shown: a COPY of 3,000 rows publishes several files, of which one is slow to appear. A query lists the folder in that time, and the COPY
finishes before the answer to the listing arrives. The query succeeds with a part of the rows.
Cause (confirmed): coordinator/.../external/ExternalFileLister.java, list. A glob whose name has a fixed start lists only that prefix, and looks for
_INCOMPLETE afterwards, when it is gone. The listing of a large folder in a file system is not atomic either (read from the code).
Fix: make sure that a listing did not overlap a publication, for instance by comparing both markers before and after it.
"""
from _files import S3, Background, Gate, wait_until
from harness import cluster, expect, expect_equal, main

READ = "SELECT count(*) FROM read_parquet('s3://b/report/part-*.parquet')"


def reproduce():
    with cluster() as c:
        s, store, last_file, listing = c.session(), S3(), Gate(), Gate()
        store.create_location(s)
        s.run('CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT g AS k FROM generate_series(1, 3000) g')
        store.before = lambda operation, key: last_file.hold() if operation == 'COMPLETE' else None
        copy = Background(c.session(), "COPY t TO 's3://b/report'")
        assert last_file.reached.wait(30) and wait_until(lambda: len(store.uploads) == 1, 20), 'the COPY did not publish several files'
        refusal = s.outcome(READ)
        expect('control: the folder is refused while its files appear', isinstance(refusal, str), refusal)

        store.after = lambda operation, key: listing.hold() if operation == 'LIST' else None
        reader = Background(c.session(), READ)
        listing.reached.wait(5)
        last_file.opened.set()
        expect_equal('control: the COPY succeeds', copy.result(), None)
        listing.opened.set()
        rows = reader.result()
        expect('the reader gets all rows, or an error', rows == [(3000,)] or isinstance(rows, str), rows)


main(reproduce)
