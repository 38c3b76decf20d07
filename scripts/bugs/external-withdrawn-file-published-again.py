# Open: rank 3.
"""Broken promise: a COPY to a single file is said to have failed, or after a takeover runs again, if the store refuses to publish it, a delayed request publishes it all the same just as it is given up, and a consumer takes it at once.

Promise: a definite error means that no file appeared (P80), and a write is applied at most once (P23).
Shown: the delayed completion arrives just before the abort, in a store that accepts the abort of an upload that it has completed.
Cause: the store and its answers are then exactly as if the abort had discarded the file.
Fix: none but to end every COPY that the store refuses with "its output may exist". See journal/bugs/external-withdrawn-file-published-again.md.
"""
from _files import S3
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, store, late, delivered = c.session(), S3(), [], []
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
                return 204, {}, b''
            return perform(operation, key, query, headers, body)
        store.perform = with_late_request
        outcome = s.outcome("COPY (SELECT 1) TO 's3://b/one.csv'")
        assert delivered, outcome
        expect('the file is delivered once, and not said to have failed',
               len(delivered) == 1 and (outcome is None or 'may exist' in outcome), f'{delivered}, and the client got {outcome}')


main(reproduce)
