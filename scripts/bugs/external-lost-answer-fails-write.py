"""Broken promise: one lost answer of an S3 store failed a write with 58P01, and a lost upload was confirmed as published.

Promise: docs/guarantees.md: lost messages may cost time, and a confirmed write is never lost.
Shown: (1) The answer to each completion of an upload is lost once, in turn. (2) The store loses the upload of a single file just before it is completed.
(3) The credentials may only write, or the store cannot list uploads, while an answer is lost.
Cause: the S3 client repeats the request, and the store then knows no such upload. It says the same of one that it has lost.
"""
import itertools

from _files import S3
from harness import cluster, expect, expect_equal, main

WRITES = {'file': ("COPY (SELECT {k} AS k) TO 's3://b/one.parquet'", "read_parquet('s3://b/one.parquet')"),
          'folder': ("COPY (SELECT {k} AS k) TO 's3://b/out' (OVERWRITE)", "read_parquet('s3://b/out')"),
          'create': ('CREATE TABLE lake.n.t{k} AS SELECT {k} AS k', 'lake.n.t{k}'),
          'append': ('INSERT INTO lake.n.a VALUES (-{k})', '(SELECT -k AS k FROM lake.n.a WHERE k = -{k}) t')}


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s, 'lake', f", catalog 'jdbc', catalog_uri 'jdbc:sqlite:{c.scratch}/lake.db?busy_timeout=60000'")
        s.run('CREATE TABLE lake.n.a AS SELECT 0 AS k')

        def lose_answer(number):
            completions, lost = itertools.count(1), []
            store.after = lambda operation, key: lost.append(key) or 'drop' if operation == 'COMPLETE' and next(completions) == number else None
            return lost

        for kind, (write, source) in WRITES.items():
            for k in itertools.count(1):
                lost = lose_answer(k)
                answer = s.outcome(write.format(k=k))
                if not lost:
                    assert k > 1 and answer is None, answer
                    break
                expect_equal(f'{kind} survives the lost answer for {lost[0]}', answer or s.outcome(f'SELECT k FROM {source.format(k=k)}'), [(k,)])
        lose_answer(0)

        def lose_upload(operation, key):
            if operation == 'COMPLETE':
                store.uploads.pop(next(id for id, (each, _) in store.uploads.items() if each == key))
                store.before = lambda operation, key: None
        store.before = lose_upload
        answer = s.outcome("COPY (SELECT 1) TO 's3://b/lost.csv'")
        expect('a lost upload is not confirmed', (answer is None) == ('lost.csv' in store.objects), answer)

        for status, refused in (403, ('HEAD', 'GET', 'LIST', 'UPLOADS', 'ABORT', 'DELETE')), (501, ('UPLOADS',)):
            store.before = lambda operation, key: status if operation in refused else None
            for number in 0, 1:
                lose_answer(number)
                name = f'{status}-{number}.csv'
                expect_equal(f'{name} is written although {refused} are refused', s.outcome(f"COPY (SELECT 1) TO 's3://b/{name}'") or store.objects.get(name), b'1\n')


main(reproduce)
