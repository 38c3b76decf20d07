# Open: rank 3.
"""Broken promise: a COPY to a single file ends with "its output may exist" if the store's answer is lost just as the file appears, and a consumer takes it at once or its location may not read it.

Promise: a job whose output may exist stays unfinished until the store has been looked at, and then its key has a definite outcome.
Shown: the store completes the upload and closes the connection. A coordinator that dies at that instant does the same, also in a file system.
Cause: the store is then exactly as if the pending file had been deleted. Confirming would lose that one, and running again would deliver this one twice.
Fix: none is possible, as journal/bugs/external-taken-file-in-doubt.md shows. A store that accepts a repeated completion does not have it.
"""
from _files import S3
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s, store, delivered = c.session(), S3(), []
        store.create_location(s)

        def lose_answer(operation, key):
            if operation == 'COMPLETE' and key in store.objects and key not in delivered:
                delivered.append(key)
                if key == 'taken.csv':
                    del store.objects[key]
                return 'drop'
        store.after = lose_answer
        expect_equal('a file that was taken is confirmed', s.outcome("COPY (SELECT 1) TO 's3://b/taken.csv'"), None)
        store.before = lambda operation, key: None if operation in ('CREATE', 'PART', 'COMPLETE') else 403
        expect_equal('a file that may not be read is confirmed', s.outcome("COPY (SELECT 1) TO 's3://b/unread.csv'"), None)
        assert delivered == ['taken.csv', 'unread.csv'], delivered


main(reproduce)
