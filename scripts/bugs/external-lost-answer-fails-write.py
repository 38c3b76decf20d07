"""Broken promise: one lost answer of an S3 store failed a write with 58P01, and a lost upload was confirmed as published.

Promise: docs/guarantees.md: lost messages may cost time, and a confirmed write is never lost.
Shown: (1) The answer to each completion of an upload is lost once, in turn. (2) The store loses the upload of a single file just before it is completed.
(3) The credentials may only write, or the store cannot list uploads, while an answer is lost. (4) The upload is lost with the answer. (5) The old file has the same bytes.
Cause: the S3 client repeats the request, and the store then knows no such upload. It says the same of one that it has lost.
"""
import itertools

from _files import S3
from harness import cluster, expect, expect_equal, main

WRITES = {'file': ("COPY (SELECT {k} AS k) TO 's3://b/one.parquet'", "read_parquet('s3://b/one.parquet')"),
          'folder': ("COPY (SELECT {k} AS k) TO 's3://b/out' (OVERWRITE)", "read_parquet('s3://b/out')"),
          'create': ('CREATE TABLE lake.n.t{k} AS SELECT {k} AS k', 'lake.n.t{k}'),
          'append': ('INSERT INTO lake.n.a VALUES (-{k})', '(SELECT -k AS k FROM lake.n.a WHERE k = -{k}) t')}
READING = 'HEAD', 'GET', 'LIST', 'UPLOADS', 'ABORT', 'DELETE'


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

        def refuse(refused, status):
            store.before = lambda operation, key: status if operation in refused else None

        def lose_upload(refused, status):
            def before(operation, key):
                if operation == 'COMPLETE':
                    store.uploads.pop(next(id for id, (each, _) in store.uploads.items() if each == key))
                    refuse(refused, 403)
                    return status
                return 403 if operation in refused else None
            store.before = before

        for refused, status in itertools.product(((), READING), (None, 500)):
            lose_upload(refused, status)
            name = f'lost-{len(refused)}-{status}.csv'
            answer = s.outcome(f"COPY (SELECT 1) TO 's3://b/{name}'")
            expect(f'the lost upload of {name} is not confirmed', (answer is None) == (name in store.objects), answer)

        for status, refused in (403, READING), (501, ('UPLOADS',)):
            refuse(refused, status)
            name = f'{status}.csv'
            # Whoever may not read cannot tell a lost answer from a lost upload. The last file has the bytes of the one before it.
            for number, k in (0, 1), (1, 2), (1, 2):
                lose_answer(number)
                answer = s.outcome(f"COPY (SELECT {k}) TO 's3://b/{name}'")
                expect(f'{name} is written although {refused} are refused', store.objects.get(name) == b'%d\n' % k, answer)
                expect('and its answer says what is known', 'may exist' in str(answer) if number and status == 403 else answer is None, answer)
            expect_equal(f'{name} leaves no upload', [key for key, _ in store.uploads.values() if key == name], [])


main(reproduce)
