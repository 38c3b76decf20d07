# Open: rank 3.
"""Broken promise: a COPY to one file deletes the unpublished file of any other job whose URL starts the same, which then fails with 58P01.

Promise: docs/external-files.md says that a URL with the format's ending is one file, which "replaces any other in one step", and that a COPY
never replaces other files. Only a missing input is to give 58P01.
Shown: with no fault, a COPY to report.csv ends while a COPY to report.csv.gz is uploading. The second fails with "does not exist".
Another system's multipart upload of report.csv.backup is aborted too.
Cause (confirmed): coordinator/.../external/CopyToSink.java, discardPending, passes a single file's URL to ObjectStore.discardPending, which takes it for a prefix and frees
every pending file under it, whoever wrote it. FileSystemObjectStore does the same.
Fix: discard only the job's own uploads. Keep discarding those of its earlier attempts, since that is what stops a paused coordinator from publishing a single file late.
"""
from _files import S3, Background, Gate
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s)
        store.uploads['foreign'] = 'report.csv.backup', {}
        for what, other in [('control: a COPY to summary.csv', 'summary.csv'), ('a COPY to report.csv.gz', 'report.csv.gz')]:
            gate = Gate()
            store.before = lambda operation, key: gate.hold() if (operation, key) == ('COMPLETE', other) else None
            slow = Background(c.session(), f"COPY (SELECT 1 AS k) TO 's3://b/{other}'")
            assert gate.reached.wait(30), slow.outcome
            s.run("COPY (SELECT 2 AS k) TO 's3://b/report.csv'")
            gate.opened.set()
            expect_equal(f'{what} succeeds beside one to report.csv', slow.result(), None)
        expect("another system's upload of report.csv.backup is left alone", 'foreign' in store.uploads, 'it was aborted')


main(reproduce)
