"""Broken promise: a COPY to a single file in S3 is said to have failed, or after a takeover runs again, if the file appears and is taken just before its abort, and the abort's answer is lost.

Promise: a definite error means that no file appeared (P80), and a write is applied at most once (P23).
Shown: the store refuses the completion, but a delayed one arrives just before the abort.
Cause: a repeated abort that finds no upload is taken to have discarded it the first time.
"""
from _files import S3
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, store, late, lost, delivered = c.session(), S3(), [], [], []
        store.create_location(s)
        perform = store.perform

        def deliver(key, query):
            """Completes an upload, and a consumer takes the file at once."""
            answer = perform('COMPLETE', key, query, {}, b'')
            if key in store.objects:
                delivered.append(store.objects.pop(key))
            return answer

        def with_late_request(operation, key, query, headers, body):
            if operation == 'COMPLETE':
                if delivered:
                    return deliver(key, query)
                late.append(query['uploadId'])
                return store.error(403, 'AccessDenied')
            if operation == 'ABORT' and query['uploadId'] in late and not delivered:
                deliver(key, query)
                lost.append(500)
            return perform(operation, key, query, headers, body)
        store.perform = with_late_request
        store.after = lambda operation, key: lost.pop() if operation == 'ABORT' and lost else None
        outcome = s.outcome("COPY (SELECT 1) TO 's3://b/one.csv'")
        assert delivered, outcome
        expect('the file is delivered once, and not said to have failed',
               len(delivered) == 1 and (outcome is None or 'may exist' in outcome), f'{delivered}, and the client got {outcome}')


main(reproduce)
